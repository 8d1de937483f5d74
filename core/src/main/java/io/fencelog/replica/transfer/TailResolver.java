package io.fencelog.replica.transfer;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.fork.DigestSurvey;
import io.fencelog.replica.fork.PendingDigest;
import io.fencelog.replica.fork.TailSaver;
import io.fencelog.replica.history.LoggedKeys;
import io.fencelog.replica.state.CommittedTerms;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits the entries after a replica's commit index that a received snapshot covers. The replica may be one of the
 * majority that acknowledged them, and the snapshot holds neither their records nor their keys.
 *
 * <p>The snapshot's {@link CommittedTerms} decide. Entries that precede that table are compared with the donor's, or
 * else with those of any other member, or with a member's longer table. If all members lack a retained entry, this replica is the rest of the majority that
 * stored it, and commits its entries if they pass a {@link GapCheck}. Entries that remain undecided are saved to a file,
 * and a {@link TailKeyReceiver} first stores the keys that they may have added.
 */
final class TailResolver {
    /** An incomplete survey is then repeated, because its answers may have changed. */
    private static final long SURVEY_EXPIRY_MILLIS = 2000;

    private final ReplicaCore replica;
    private final CatchUp catchUp;
    private final ReplicaContext context;
    private final TailSaver saver;
    private final RaftLog log;
    private final ShardState snapshotState;
    private final CommittedTerms terms;
    private final Membership membership;
    private final int donorId;

    /** While the log holds this entry, it and its successors are known to be uncommitted, or are saved. */
    private @Nullable LogEntry firstDiscardable;

    private @Nullable PendingDigest pending;
    private @Nullable DigestSurvey survey;
    private @Nullable GapCheck gapCheck;
    private @Nullable TailKeyReceiver keyReceiver;

    /** The last survey that has ended without a digest. It holds while the log has {@link #surveyedRange}. */
    private @Nullable DigestSurvey finishedSurvey;

    private @Nullable TailRange surveyedRange;

    /** Set from the end of a survey that decided nothing until the entries are saved. */
    private boolean saveDue;

    private record TailRange(long commitIndex, EntryDigest lastDigest, long lastIndex) {}

    TailResolver(
            ReplicaCore replica,
            CatchUp catchUp,
            ReplicaContext context,
            ShardState snapshotState,
            Membership membership,
            int donorId) {
        this.catchUp = catchUp;
        this.membership = membership;
        this.replica = replica;
        this.snapshotState = snapshotState;
        terms = snapshotState.getTerms();
        this.context = context;
        this.donorId = donorId;
        log = replica.getRaft().getLog();
        saver = catchUp.getTailSaver();
    }

    /** Returns whether all entries after the commit index may be discarded. If not, a later call continues. */
    boolean tryResolveTail() {
        if (pending != null) {
            pending.sendIfDue();
            return false;
        }
        if (survey != null && !tryFinishSurvey(survey)) {
            return false;
        }
        survey = null;
        if (gapCheck != null && !tryFinishGapCheck(gapCheck)) {
            return false;
        }
        gapCheck = null;
        commitThrough(findLastIndex(terms::isCommitted));
        if (finishedSurvey != null && !getTailRange().equals(surveyedRange)) {
            // Applying an entry deletes the keys that were stored for this tail.
            restartSearch();
        }
        long commitIndex = log.getCommitIndex();
        if (hasReusedTermAfter(commitIndex)) {
            return saver.trySaveForkedEntries(commitIndex + 1);
        }
        long undecidedIndex = findLastUndecidedIndex();
        if (undecidedIndex <= commitIndex) {
            return findLastIndex(this::precedesGeneration) == commitIndex
                    || saver.trySaveForkedEntries(commitIndex + 1);
        }
        if (saveDue && finishedSurvey != null && !tryStoreKeys(finishedSurvey, undecidedIndex)) {
            return false;
        }
        if (saveDue) {
            saveDue = !saver.trySaveEntries(commitIndex + 1, undecidedIndex, "no peer can tell whether they committed");
            firstDiscardable = saveDue ? firstDiscardable : log.getEntry(commitIndex + 1);
            return !saveDue;
        }
        // Most tails committed whole. Otherwise the search bisects.
        long index = firstDiscardable == null ? undecidedIndex : (commitIndex + undecidedIndex + 1) / 2;
        pending = new PendingDigest(replica, context, donorId, index, false);
        return false;
    }

    /** Like {@link #tryResolveTail}, but commits nothing, and saves the entries only if they are of another history. */
    boolean trySaveForkedTail() {
        long commitIndex = log.getCommitIndex();
        boolean isForked = findLastIndex(terms::hasOtherLeaderThan) > commitIndex
                || hasReusedTermAfter(findLastIndex(terms::isCommitted));
        return !isForked || saver.trySaveForkedEntries(commitIndex + 1);
    }

    /** A generation starts without a majority, so an earlier entry that it lacks may have committed, unless a later elected leader lacked it too. */
    private boolean precedesGeneration(LogEntry entry) {
        long generation = Generation.of(entry.term());
        long maxTerm = Generation.getBase(Math.max(Generation.MIN, generation + 1)) - 1;
        return generation < Generation.of(replica.getTerm())
                && terms.findEndIndex(maxTerm) == terms.findEndIndex(entry.term());
    }

    /** If this log holds a later entry of a term without the committed ones, that term had two leaders. */
    private boolean hasReusedTermAfter(long matchIndex) {
        return findLastIndex(entry -> terms.hasTermAfter(matchIndex, entry.term())) > matchIndex;
    }

    /** Returns for how long the donor has not answered, or 0. */
    long getWaitedMillis() {
        if (gapCheck != null) {
            return gapCheck.getIdleMillis();
        }
        return pending == null ? 0 : pending.getWaitedMillis();
    }

    void onHistoryReply(CatchUpMessage.ChunkReply reply) {
        if (gapCheck != null) {
            gapCheck.onReply(reply);
        }
        if (keyReceiver != null) {
            keyReceiver.onReply(reply);
        }
    }

    void onReply(CatchUpMessage.DigestReply reply) {
        PendingDigest answered = pending;
        if (answered != null && answered.isAnsweredBy(reply)) {
            pending = null;
            if (reply.digest().isKnown()) {
                compareDigest(answered.getIndex(), reply.digest());
            } else if (replica.getRaft().getDiskTrust().isTrusted()) {
                survey = new DigestSurvey(replica, context, membership, answered, reply);
            } else {
                saveDue = isUndecided(answered.getIndex());
            }
        } else if (survey != null && survey.tryAddReply(reply) && reply.digest().isKnown()) {
            compareDigest(survey.index, reply.digest());
            survey = null;
        }
    }

    private void compareDigest(long index, EntryDigest committed) {
        if (!isUndecided(index)) {
            return;
        }
        LogEntry entry = log.getEntry(index);
        if (committed.matches(EntryDigest.of(entry))) {
            commitThrough(index);
        } else {
            firstDiscardable = entry;
        }
    }

    private boolean tryFinishSurvey(DigestSurvey current) {
        if (!isUndecided(current.index) || !replica.getRaft().getDiskTrust().isTrusted()) {
            return true;
        }
        if (!current.isComplete()) {
            current.sendIfDue();
            return current.getAgeMillis() >= SURVEY_EXPIRY_MILLIS;
        }
        CatchUpMessage.LogExtent gap = current.findCommonGap().orElse(null);
        if (gap == null && current.hasCommittedTerm(log.getEntry(current.index).term())) {
            // That member's table of terms begins before the snapshot's.
            commitThrough(current.index);
            return true;
        }
        if (gap != null && current.hasLaterTail()) {
            // That member decides first, and can then answer with a digest.
            return current.getAgeMillis() >= PendingDigest.RESEND_MILLIS;
        }
        if (gap != null && replica.getSnapshots().isSaving()) {
            // A machine need not support two open snapshots.
            return false;
        }
        finishedSurvey = current;
        surveyedRange = getTailRange();
        keyReceiver = null;
        saveDue = gap == null;
        if (gap != null) {
            gapCheck = new GapCheck(
                    replica,
                    catchUp,
                    context,
                    donorId,
                    snapshotState,
                    gap,
                    Math.min(gap.gapToIndex(), findLastUndecidedIndex()));
        }
        return true;
    }

    /** A replica that awaits a generation may hold a lost history, whose ordinals are those of other keys. */
    private boolean tryStoreKeys(DigestSurvey finished, long undecidedIndex) {
        if (replica.isAwaitingGeneration()) {
            return true;
        }
        if (keyReceiver == null) {
            if (replica.getAppliedIndex() < log.getCommitIndex()) {
                return false;
            }
            List<KeyId> ids = new ArrayList<>();
            log.getEntries(log.getCommitIndex(), undecidedIndex, Long.MAX_VALUE)
                    .forEach(entry -> LoggedKeys.visitStoredIds(entry, ids::add));
            keyReceiver = new TailKeyReceiver(replica, catchUp, context, finished, snapshotState.getKeys(), ids);
        }
        TailKeyReceiver.Outcome outcome = keyReceiver.advanceFetch();
        if (outcome == TailKeyReceiver.Outcome.INCONCLUSIVE) {
            restartSearch();
        }
        return outcome == TailKeyReceiver.Outcome.FINISHED;
    }

    private void restartSearch() {
        finishedSurvey = null;
        keyReceiver = null;
        firstDiscardable = null;
        saveDue = false;
    }

    private TailRange getTailRange() {
        return new TailRange(log.getCommitIndex(), log.getDigest(log.getLastIndex()), log.getLastIndex());
    }

    private boolean tryFinishGapCheck(GapCheck check) {
        if (check.isObsolete() || !replica.getRaft().getDiskTrust().isTrusted()) {
            return true;
        }
        GapCheck.Outcome outcome = check.advanceCheck();
        if (outcome == GapCheck.Outcome.FILLS_GAP) {
            commitThrough(check.lastIndex);
        }
        saveDue = outcome == GapCheck.Outcome.REFUTED;
        return outcome != GapCheck.Outcome.PENDING;
    }

    private boolean isUndecided(long index) {
        return log.getCommitIndex() < index && index <= findLastUndecidedIndex();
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
            if (commands.getType() == CommandCursor.BATCH_TYPE
                    || commands.getType() == CommandType.RESOLVE.getId()
                    || commands.getType() == CommandType.FENCE_KEY.getId()) {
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
