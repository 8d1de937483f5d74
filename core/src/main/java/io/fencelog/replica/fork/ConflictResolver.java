package io.fencelog.replica.fork;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.Generation;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.Raft;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.state.CommittedTerms;
import io.fencelog.storage.file.PreservedFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a replica's committed entries with a peer's log, after Raft has found a conflict and where eviction or a snapshot
 * would hide one. If a serving leader lacks some, the shard has lost them: they are saved to a file, and the replica starts empty.
 *
 * <p>Invariant: a replica yields only to a leader that a majority has just confirmed, so a majority never yields.
 */
public final class ConflictResolver {
    private static final Logger LOG = LoggerFactory.getLogger(ConflictResolver.class);

    private static final long RETRY_MILLIS = 1000;

    private final ReplicaCore replica;
    private final Raft raft;
    private final ReplicaContext context;
    private final EntryDigests digests;
    private final TailSaver tailSaver;
    private final PrefixDonor prefixDonor;
    private @Nullable PendingFetch pending;
    private @Nullable PendingRemoval removal;
    private int verifiedPeerId;
    private long verifiedIndex;

    /** False if the verified peer does not store the entry at {@link #verifiedIndex}. */
    private boolean isMatchKnown;

    private boolean verifiedPeerHasAllKeys;

    /** No comparison starts before this time. It is {@link Long#MAX_VALUE} while entries are being saved. */
    private long resumeMillis;

    /** {@code search} is null while the entry at {@code commitIndex} is compared. */
    private record PendingFetch(
            PendingDigest digest,
            long commitIndex,
            @Nullable LogComparison search) {
        int peerId() {
            return digest.peerId;
        }
    }

    private record PendingRemoval(int leaderId, Runnable callback) {}

    public ConflictResolver(
            ReplicaCore replica,
            ReplicaContext context,
            EntryDigests digests,
            TailSaver tailSaver,
            PrefixDonor prefixDonor) {
        this.replica = replica;
        this.context = context;
        this.digests = digests;
        this.tailSaver = tailSaver;
        this.prefixDonor = prefixDonor;
        raft = replica.getRaft();
    }

    /** Returns whether the log of {@code donorId} was found to continue the committed entries. If not, asks it for a digest. */
    public boolean verifyDonor(int donorId) {
        if (donorId == verifiedPeerId && getCommitIndex() == verifiedIndex) {
            return true;
        }
        startComparison(donorId);
        return false;
    }

    /**
     * Returns whether this replica's keys stay in service with a verified donor's snapshot, which has {@code donorTerms}. Without a
     * digest, the donor must be unable to replace the keys, and one leader must have written both entries: a term can be reused.
     */
    public boolean canKeepKeys(CommittedTerms donorTerms) {
        LogBase committed = replica.getCommittedPrefix();
        return isMatchKnown
                || (!verifiedPeerHasAllKeys
                        && donorTerms.hasTermAfter(committed.index() - 1, committed.term())
                        && donorTerms.hasSameLeader(replica.getState().getTerms(), committed.term()));
    }

    /**
     * Runs {@code callback} unless the committed entries conflict with the log of {@code leaderId}, in which case they are saved and the
     * replica is reset. If the shard has abandoned records or keys, a deletion in {@code callback} preserves the files.
     */
    public void prepareRemoval(int leaderId, Runnable callback) {
        removal = new PendingRemoval(leaderId, callback);
        startComparison(leaderId);
    }

    private void finishRemoval(PendingFetch answered, CatchUpMessage.DigestReply reply) {
        if (removal == null || removal.leaderId() != answered.peerId()) {
            return;
        }
        Runnable callback = removal.callback();
        removal = null;
        // The deletion preserves a log of an earlier generation in any case, with its uncommitted entries.
        if (!reply.hasAbandonedData() || Generation.of(raft.getLog().getLastTerm()) < Generation.of(reply.lastTerm())) {
            callback.run();
            return;
        }
        replica.getStore().prepareReset(PreservedFiles.NO_GENERATION, 0, isPrepared -> {
            if (isPrepared && isUnchangedSince(answered)) {
                callback.run();
            }
        });
    }

    public void onSnapshotInstalled() {
        verifiedIndex = getCommitIndex();
    }

    public void tick() {
        if (pending != null && pending.commitIndex() != getCommitIndex()) {
            pending = null;
        }
        if (raft.getConflicts().contains(raft.getLeaderId(), raft.getTerm())) {
            startComparison(raft.getLeaderId());
        }
        if (pending != null) {
            pending.digest().sendIfDue();
        }
    }

    public void onReply(CatchUpMessage.DigestReply reply) {
        PendingFetch answered = pending;
        if (answered != null && answered.digest().isAnsweredBy(reply)) {
            digests.readDigest(answered.digest().getIndex(), own -> {
                if (answered.equals(pending) && isUnchangedSince(answered)) {
                    pending = null;
                    compareDigests(answered, own, reply);
                }
            });
        }
    }

    private void startComparison(int peerId) {
        if (context.getNowMillis() >= resumeMillis
                && (pending == null
                        || (pending.peerId() != peerId
                                && pending.digest().getWaitedMillis() >= 2 * PendingDigest.RESEND_MILLIS))) {
            fetchDigest(peerId, null, getCommitIndex());
        }
    }

    private void compareDigests(PendingFetch answered, EntryDigest own, CatchUpMessage.DigestReply reply) {
        LogComparison search = answered.search();
        if (search != null) {
            search.addDigests(own, reply.digest());
        } else if (reply.digest().isKnown()
                ? own.matches(reply.digest())
                : !raft.getConflicts().contains(answered.peerId(), reply.lastTerm())) {
            raft.getConflicts().remove(answered.peerId());
            verifiedPeerId = answered.peerId();
            verifiedIndex = answered.commitIndex();
            isMatchKnown = reply.digest().isKnown();
            verifiedPeerHasAllKeys = reply.hasAllKeys();
            finishRemoval(answered, reply);
            return;
        } else {
            raft.getConflicts().add(answered.peerId(), reply.lastTerm());
            prefixDonor.fetchTerms(answered.peerId(), reply.lastTerm());
            search = new LogComparison(answered.commitIndex(), prefixDonor.findTermMatchIndex());
        }
        if (!reply.authoritative()
                || !prefixDonor.hasAnswer()
                || replica.getAppliedIndex() < answered.commitIndex()
                || !trySaveTail()) {
            resumeMillis = context.getNowMillis() + PendingDigest.RESEND_MILLIS;
        } else if (!search.isFinished()) {
            fetchDigest(answered.peerId(), search, search.getNextIndex());
        } else if (prefixDonor.tryFinishDonation(search)) {
            saveAndReset(answered, search);
        } else {
            resumeMillis = context.getNowMillis() + RETRY_MILLIS;
        }
    }

    private void saveAndReset(PendingFetch answered, LogComparison search) {
        long fromIndex = search.getFirstConflictIndex();
        LOG.error(
                "shard={}: leader={} lacks the committed entries from index={} through index={}; saving them to a file",
                replica.getShard(),
                answered.peerId(),
                fromIndex,
                answered.commitIndex());
        resumeMillis = Long.MAX_VALUE;
        context.host().saveLostHistory(replica.getShard(), fromIndex, answered.commitIndex(), saved -> {
            resumeMillis = context.getNowMillis() + RETRY_MILLIS;
            if (saved && isUnchangedSince(answered) && trySaveTail()) {
                resetReplica(answered, search);
            }
        });
    }

    /** The lost entries are in files. The shard may lack earlier records and keys too, so the other files are set aside. */
    private void resetReplica(PendingFetch answered, LogComparison search) {
        resumeMillis = Long.MAX_VALUE;
        long generation = search.isPrefixShared() ? Generation.of(raft.getTerm()) : PreservedFiles.NO_GENERATION;
        replica.getStore().prepareReset(generation, search.getFirstConflictIndex() - 1, isPrepared -> {
            resumeMillis = context.getNowMillis() + RETRY_MILLIS;
            if (isPrepared && isUnchangedSince(answered) && trySaveTail()) {
                replica.requestReset();
            }
        });
    }

    /** The entries after the commit index continue the lost history, and may have committed without this replica's knowledge. */
    private boolean trySaveTail() {
        return tailSaver.trySaveForkedEntries(getCommitIndex() + 1);
    }

    private boolean isUnchangedSince(PendingFetch fetch) {
        return replica.getHaltReason() == null && getCommitIndex() == fetch.commitIndex();
    }

    private void fetchDigest(int peerId, @Nullable LogComparison search, long index) {
        boolean isInConflict = raft.getConflicts().contains(peerId, raft.getTerm());
        pending = new PendingFetch(
                new PendingDigest(replica, context, peerId, index, isInConflict), getCommitIndex(), search);
    }

    private long getCommitIndex() {
        return raft.getLog().getCommitIndex();
    }
}
