package io.fencelog.simulator;

import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.ReplicatedFormat;

/**
 * The release that a simulated node stands for. A node of an earlier one runs today's code, but keeps its shards in that
 * release's replicated format.
 */
enum Release {
    /** Release 0.3.0. */
    PREVIOUS(ReplicatedFormat.V1),
    /** Release 0.4.0. */
    FORMAT_2(ReplicatedFormat.V2),
    /** Release 1e01aa45. */
    FORMAT_3(ReplicatedFormat.V3),
    /** Release 0.5.0. */
    FORMAT_4(ReplicatedFormat.V4),
    CURRENT(ReplicatedFormat.CURRENT);

    private static final int V1_MAX_COMMAND_TYPE = 9;

    final int formatVersion;

    Release(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    /** Checks an entry after which its shard still has {@link ReplicatedFormat#V1}. */
    static void checkV1Entry(int shard, LogEntry entry) {
        if (EntryCompression.isCompressed(entry)) {
            throw new Violation(
                    "replicated-format",
                    "shard=%d committed a compressed entry at index=%d in formatVersion=1"
                            .formatted(shard, entry.index()));
        }
        for (CommandCursor cursor = new CommandCursor(entry); cursor.next(); ) {
            if (Byte.toUnsignedInt(cursor.getType()) > V1_MAX_COMMAND_TYPE) {
                throw new Violation(
                        "replicated-format",
                        "shard=%d committed command type=%d at index=%d in formatVersion=1"
                                .formatted(shard, cursor.getType(), entry.index()));
            }
        }
    }
}
