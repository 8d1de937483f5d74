package io.fencelog.storage.segment;

import io.fencelog.protocol.Command;

/** Missing entries from {@code fromIndex} through {@code toIndex}; {@code endOffset} is exclusive. */
public record HistoryGap(long fromIndex, long toIndex, long fromOffset, long endOffset) {
    public static HistoryGap of(Command.AbandonRecords command) {
        return new HistoryGap(command.fromIndex(), command.toIndex(), command.fromOffset(), command.endOffset());
    }
}
