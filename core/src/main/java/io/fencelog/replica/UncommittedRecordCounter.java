package io.fencelog.replica;

import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.RaftLog;

/**
 * Counts the records after a log's commit index. While nothing commits, it reads each entry once: the tail is longest
 * after a restart or without a majority, and status is published 20 times a second.
 */
final class UncommittedRecordCounter {
    private final RaftLog log;

    // recordCount covers the entries after commitIndex through lastIndex, whose term is lastTerm.
    private long commitIndex;
    private long lastIndex;
    private long lastTerm;
    private long recordCount;

    UncommittedRecordCounter(RaftLog log) {
        this.log = log;
    }

    long countRecords() {
        if (commitIndex != log.getCommitIndex() || isCountedEntryTruncated()) {
            commitIndex = log.getCommitIndex();
            lastIndex = commitIndex;
            recordCount = 0;
        }
        while (lastIndex < log.getLastIndex()) {
            addEntry(log.getSlice(++lastIndex));
        }
        return recordCount;
    }

    private boolean isCountedEntryTruncated() {
        return lastIndex > commitIndex
                && (lastIndex > log.getLastIndex() || log.getSlice(lastIndex).term() != lastTerm);
    }

    private void addEntry(LogEntry entry) {
        lastTerm = entry.term();
        recordCount += EntryCompression.countRecords(entry);
    }
}
