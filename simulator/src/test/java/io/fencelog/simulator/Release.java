package io.fencelog.simulator;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.WireVersion;
import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.codec.sbe.HeartbeatEncoder;
import io.fencelog.protocol.codec.sbe.MessageHeaderEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The release that a simulated process stands for. A process of the previous one runs today's code, but negotiates and
 * announces the versions of 0.3.0, and must never be given anything that 0.3.0 cannot decode.
 */
enum Release {
    PREVIOUS(WireVersion.V1, ReplicatedFormat.V1),
    CURRENT(WireVersion.CURRENT, ReplicatedFormat.CURRENT);

    private static final Set<String> V1_MESSAGES = Set.of(
            "Call",
            "CallReply",
            "Topology",
            "Leaders",
            "Ping",
            "Heartbeat",
            "TopologyPoll",
            "AppendEntries",
            "AppendReply",
            "VoteRequest",
            "VoteReply",
            "TimeoutNow",
            "SnapshotRequired",
            "RejoinGranted",
            "Probe",
            "ProbeReply",
            "LogFetch",
            "LogChunk",
            "SnapshotFetch",
            "SnapshotChunk",
            "HistoryFetch",
            "HistoryChunk");
    private static final Set<String> V1_REQUESTS = Set.of(
            "Read",
            "Query",
            "GetEpoch",
            "Describe",
            "GetMembership",
            "TransferLeader",
            "Append",
            "Resolve",
            "GrantEpoch",
            "Open",
            "Close",
            "Trim",
            "SetCheckpoint",
            "Administer",
            "CheckHash",
            "RaiseVersion");
    private static final Set<String> V1_REPLIES =
            Set.of("Done", "Failure", "Applied", "Verdicts", "Epoch", "Entries", "Value", "ShardInfo");
    private static final Set<ErrorCode> V1_ERROR_CODES = EnumSet.range(ErrorCode.NO_QUORUM, ErrorCode.STATE_FULL);
    private static final int V1_MAX_COMMAND_TYPE = 9;

    final int wireVersion;
    final int formatVersion;

    Release(int wireVersion, int formatVersion) {
        this.wireVersion = wireVersion;
        this.formatVersion = formatVersion;
    }

    /** Returns what a connection between this release and {@code remote} carries in place of {@code message}, if anything. */
    @Nullable
    Message convertMessage(Message message, Release remote) {
        if (this == CURRENT && remote == CURRENT) {
            return message;
        }
        Message converted = message.toWireVersion(PREVIOUS.wireVersion);
        if (converted != null && !isKnownToV1(converted)) {
            throw new Violation("wire-version", "release 0.3.0 cannot decode " + converted);
        }
        // In both directions, so that a leader of the previous release raises no format either.
        return converted instanceof PeerMessage.Heartbeat ? announceFormatV1(converted) : converted;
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

    private static boolean isKnownToV1(Message message) {
        if (message instanceof Message.Call call) {
            return V1_REQUESTS.contains(call.request().getClass().getSimpleName());
        }
        if (message instanceof Message.CallReply callReply) {
            if (callReply.reply() instanceof Reply.Entries page) {
                return page.entries().stream().noneMatch(applied -> EntryCompression.isCompressed(applied.entry()));
            }
            return callReply.reply() instanceof Reply.Failure failure
                    ? V1_ERROR_CODES.contains(failure.code())
                    : V1_REPLIES.contains(callReply.reply().getClass().getSimpleName());
        }
        return V1_MESSAGES.contains(message.getClass().getSimpleName());
    }

    private static Message announceFormatV1(Message heartbeat) {
        MessageCodec codec = new MessageCodec();
        ByteBuf frame = Unpooled.buffer();
        codec.encode(heartbeat, frame);
        frame.setIntLE(
                MessageHeaderEncoder.ENCODED_LENGTH + HeartbeatEncoder.formatVersionEncodingOffset(),
                PREVIOUS.formatVersion);
        return codec.decode(frame);
    }
}
