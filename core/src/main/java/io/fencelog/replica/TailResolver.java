package io.fencelog.replica;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.state.CommittedTerms;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits the entries after a replica's commit index that a received snapshot covers. The replica may be one of the
 * majority that acknowledged them, and the snapshot holds neither their records nor their keys.
 *
 * <p>The snapshot's {@link CommittedTerms} decide. Entries that precede that table are compared with the donor's, and
 * saved to a file if the donor does not store them.
 */
final class TailResolver {
    private final Replica replica;
    private final ReplicaContext context;
    private final TailSaver saver;
    private final RaftLog log;
    private final CommittedTerms terms;
    private final int donorId;

    /** While the log holds this entry, it and its successors are known to be uncommitted, or are saved. */
    private @Nullable LogEntry firstDiscardable;

    private @Nullable PendingDigest pending;

    TailResolver(Replica replica, ReplicaContext context, CommittedTerms terms, int donorId) {
        this.replica = replica;
        this.terms = terms;
        this.context = context;
        this.donorId = donorId;
        log = replica.getRaft().getLog();
        saver = replica.getCatchUp().getTailSaver();
    }

    /** Returns whether all entries after the commit index may be discarded. If not, a later call continues. */
    boolean tryResolveTail() {
        if (pending != null) {
            pending.sendIfDue();
            return false;
        }
        commitThrough(findLastIndex(terms::isCommitted));
        long commitIndex = log.getCommitIndex();
        if (findLastIndex(entry -> terms.hasTermAfter(commitIndex, entry.term())) > commitIndex) {
            // This log holds a later entry of a term without the committed ones, so that term had two leaders.
            return saver.trySaveForkedEntries(commitIndex + 1);
        }
        long undecidedIndex = findLastUndecidedIndex();
        if (undecidedIndex <= commitIndex) {
            return true;
        }
        // Most tails committed whole. Otherwise the search bisects.
        long index = firstDiscardable == null ? undecidedIndex : (commitIndex + undecidedIndex + 1) / 2;
        pending = new PendingDigest(replica, context, donorId, index, false);
        return false;
    }

    /** Returns for how long the donor has not answered, or 0. */
    long getWaitedMillis() {
        return pending == null ? 0 : pending.getWaitedMillis();
    }

    void onReply(CatchUpMessage.DigestReply reply) {
        if (pending == null || !pending.isAnsweredBy(reply)) {
            return;
        }
        long index = pending.getIndex();
        pending = null;
        long undecidedIndex = findLastUndecidedIndex();
        if (index <= log.getCommitIndex() || index > undecidedIndex) {
            return;
        }
        LogEntry entry = log.getEntry(index);
        if (!reply.digest().isKnown()) {
            long fromIndex = log.getCommitIndex() + 1;
            if (saver.trySaveEntries(
                    fromIndex, undecidedIndex, "donor=" + donorId + " cannot tell whether they committed")) {
                firstDiscardable = log.getEntry(fromIndex);
            }
        } else if (reply.digest().matches(EntryDigest.of(entry))) {
            commitThrough(entry.index());
        } else {
            firstDiscardable = entry;
        }
    }

    private void commitThrough(long index) {
        if (index > log.getCommitIndex()) {
            replica.restoreCommitIndex(index, log.getEntry(index).term());
            replica.requestFlush();
        }
    }

    private long findLastUndecidedIndex() {
        LogEntry limit = firstDiscardable;
        return limit != null && log.getDigest(limit.index()).term() == limit.term()
                ? limit.index() - 1
                : findLastIndex(entry -> terms.isUndecided(entry) && mayAddRecordOrKey(entry));
    }

    /** The snapshot holds all effects of any other entry. */
    private static boolean mayAddRecordOrKey(LogEntry entry) {
        for (CommandCursor commands = new CommandCursor(entry); commands.next(); ) {
            if (commands.getType() == CommandCursor.BATCH_TYPE || commands.getType() == CommandType.RESOLVE.getId()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the commit index if no later entry passes {@code filter}. */
    private long findLastIndex(Predicate<LogEntry> filter) {
        long index = log.getLastIndex();
        while (index > log.getCommitIndex() && !filter.test(log.getEntry(index))) {
            index--;
        }
        return index;
    }
}
