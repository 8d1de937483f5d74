package io.fencelog.replica.fork;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves entries after a replica's commit index to a {@code lost-history} file, before anything replaces them. */
public final class TailSaver {
    private static final Logger LOG = LoggerFactory.getLogger(TailSaver.class);

    private static final long RETRY_MILLIS = 1000;

    private final ReplicaCore replica;
    private final ReplicaContext context;

    private @Nullable SavedRange saved;

    /** No save starts before this time. It is {@link Long#MAX_VALUE} during a save. */
    private long resumeMillis = Long.MIN_VALUE;

    private record SavedRange(long fromIndex, long toIndex, EntryDigest lastDigest) {}

    public TailSaver(ReplicaCore replica, ReplicaContext context) {
        this.replica = replica;
        this.context = context;
    }

    /** Like {@link #trySaveEntries}, for all entries from {@code fromIndex} on, which belong to a lost history. */
    public boolean trySaveForkedEntries(long fromIndex) {
        return trySaveEntries(fromIndex, getLog().getLastIndex(), "a peer's log is of another history");
    }

    /**
     * Returns whether the log's entries from {@code fromIndex} through {@code toIndex} are durable in a file. If not, starts
     * to save them, and the caller asks again.
     */
    public boolean trySaveEntries(long fromIndex, long toIndex, String reason) {
        if (fromIndex > toIndex || isSaved(fromIndex, toIndex)) {
            return true;
        }
        if (context.getNowMillis() >= resumeMillis) {
            startSave(new SavedRange(fromIndex, toIndex, getLog().getDigest(toIndex)), reason);
        }
        return false;
    }

    private boolean isSaved(long fromIndex, long toIndex) {
        return saved != null
                && saved.fromIndex() <= fromIndex
                && toIndex <= saved.toIndex()
                && saved.lastDigest().equals(getLog().getDigest(saved.toIndex()));
    }

    private void startSave(SavedRange range, String reason) {
        LOG.warn(
                "shard={}: saving any requests in the entries from index={} through index={} to a file, because {}",
                replica.getShard(),
                range.fromIndex(),
                range.toIndex(),
                reason);
        resumeMillis = Long.MAX_VALUE;
        List<LogEntry> entries = getLog().getEntries(range.fromIndex() - 1, range.toIndex(), Long.MAX_VALUE);
        context.host().saveUnappliedEntries(replica.getShard(), entries, isDurable -> {
            saved = isDurable ? range : null;
            resumeMillis = context.getNowMillis() + (isDurable ? 0 : RETRY_MILLIS);
        });
    }

    private RaftLog getLog() {
        return replica.getRaft().getLog();
    }
}
