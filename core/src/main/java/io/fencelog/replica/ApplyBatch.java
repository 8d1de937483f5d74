package io.fencelog.replica;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.raft.RaftLog;
import io.fencelog.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The committed entries that one flush applies. Only {@link #run} may be called off the event loop. */
final class ApplyBatch implements Runnable {
    /** A long tail commits at once after a restart. Applying it in one iteration would stop the heartbeats. */
    private static final int MAX_ENTRIES = 256;

    /** The limit on entries does not bound their results, which may be a hundred times larger than the records. */
    private static final int MAX_EXCESS_RESULT_BYTES = 1 << 20;

    private final Applier applier;
    private final RaftLog log;
    private final ShardStore store;
    private final Admission admission;
    private final List<AppliedEntry> entries = new ArrayList<>();
    private final List<@Nullable Reply> replies = new ArrayList<>();

    /** The size of {@link #replies} after each entry. */
    private final IntArrayList replyEndIndexes = new IntArrayList();

    /** Raises the limit of the next batch, so that a follower cannot receive entries faster than it applies them. */
    private int receivedEntryCount;

    /** Whether the last applied records were smaller than their results. Apply then waits for a saturated disk. */
    private boolean hasLargeResults;

    private long endIndex;
    private boolean needsReplies;
    private boolean isStorageSaturated;

    ApplyBatch(Applier applier, RaftLog log, ShardStore store, Admission admission) {
        this.applier = applier;
        this.log = log;
        this.store = store;
        this.admission = admission;
    }

    void addReceivedEntries(int entryCount) {
        receivedEntryCount += entryCount;
    }

    /** Selects the entries for {@link #run}, and returns their size, which is 0 only if there is none. */
    long selectEntries(boolean withReplies) {
        long appliedIndex = applier.getApplied().getIndex();
        endIndex = Math.min(log.getCommitIndex(), appliedIndex + MAX_ENTRIES + receivedEntryCount);
        receivedEntryCount = 0;
        if (endIndex <= appliedIndex) {
            return 0;
        }
        needsReplies = withReplies;
        isStorageSaturated = admission.isStorageSaturated();
        return log.getBytesBetween(appliedIndex, endIndex);
    }

    /** Invariant: this changes nothing that another shard or the node shares. */
    @Override
    public void run() {
        long excessResultBytes = 0;
        while (applier.getApplied().getIndex() < endIndex
                && excessResultBytes < MAX_EXCESS_RESULT_BYTES
                && !(hasLargeResults && isStorageSaturated)) {
            AppliedEntry entry = applier.applyNext(needsReplies ? replies : null);
            if (entry == null) {
                return;
            }
            if (entry.recordCount() > 0) {
                int excessBytes = entry.results().length - entry.entry().data().length;
                hasLargeResults = excessBytes > 0;
                excessResultBytes += excessBytes;
            }
            entries.add(entry);
            replyEndIndexes.addInt(replies.size());
        }
    }

    void storeEntries() {
        applier.updateKeyIndex();
        for (int index = 0; index < entries.size(); index++) {
            store.appendApplied(entries.get(index));
        }
    }

    /** Completes the proposals of the applied entries, unless {@code service} has stopped, and empties the batch. */
    void completeProposals(@Nullable LeaderService service) {
        for (int index = 0, startIndex = 0; service != null && index < entries.size(); index++) {
            int replyEndIndex = replyEndIndexes.getInt(index);
            service.proposals.complete(entries.get(index), replies.subList(startIndex, replyEndIndex));
            startIndex = replyEndIndex;
        }
        entries.clear();
        replies.clear();
        replyEndIndexes.clear();
    }
}
