package io.fencelog.simulator;

import io.fencelog.protocol.KeyCursor;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.Replica;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.HistoryGap;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;

/** Follows one replica across restarts. While it is trusted, no gap may cover a retained record or a key that it has held. */
final class RetentionChecker {
    private final int nodeId;
    private final int shard;
    private final GapTracker<HistoryGap> recordGaps =
            new GapTracker<>("record", "offset", HistoryGap::fromOffset, HistoryGap::endOffset);
    private final GapTracker<KeyCursor> keyGaps =
            new GapTracker<>("key", "ordinal", KeyCursor::fromOrdinal, KeyCursor::endOrdinal);

    /** The last fsynced entry of the replica that the shard has committed, whether or not the replica knows that. */
    private long heldIndex;

    RetentionChecker(int nodeId, int shard) {
        this.nodeId = nodeId;
        this.shard = shard;
    }

    void checkReplica(Replica replica, ShardStore store, CommittedLog committed, List<LostHistoryFile> savedFiles) {
        for (LostHistoryFile file : savedFiles) {
            if (file.shard() == shard) {
                recordGaps.markSaved(
                        committed.getEndOffset(file.fromIndex() - 1), committed.getEndOffset(file.toIndex()));
                keyGaps.markSaved(committed.getKeyCount(file.fromIndex() - 1), committed.getKeyCount(file.toIndex()));
            }
        }
        RaftLog log = replica.getRaft().getLog();
        long requiredIndex = replica.getRaft().getDiskTrust().isTrusted() ? heldIndex : 0;
        // An installed snapshot is known to be on disk only once a later entry is.
        boolean isBaseDurable = log.getDurableIndex() > log.getBaseIndex();
        recordGaps.checkGaps(
                store.getGaps(),
                committed.getState().getTrimOffset(),
                committed.getEndOffset(requiredIndex),
                isBaseDurable);
        keyGaps.checkGaps(store.getKeyIndex().getGaps(), 0, committed.getKeyCount(requiredIndex), isBaseDurable);

        heldIndex = Math.min(log.getDurableIndex(), committed.getLastIndex());
        while (heldIndex > log.getCommitIndex() && log.getEntry(heldIndex).term() != committed.getTerm(heldIndex)) {
            heldIndex--;
        }
    }

    /** The gaps of either the records or the keys. */
    private final class GapTracker<G> {
        private final String itemName;
        private final String numberName;
        private final ToLongFunction<G> gapStart;
        private final ToLongFunction<G> gapEnd;

        /** All that was missing since the replica was last complete. A crash may undo an unfinished import. */
        private final BitSet missingSinceComplete = new BitSet();

        /** What the replica has moved to a {@link LostHistoryFile}. */
        private final BitSet saved = new BitSet();

        private List<G> checkedGaps = List.of();

        GapTracker(String itemName, String numberName, ToLongFunction<G> gapStart, ToLongFunction<G> gapEnd) {
            this.itemName = itemName;
            this.numberName = numberName;
            this.gapStart = gapStart;
            this.gapEnd = gapEnd;
        }

        void markSaved(long first, long end) {
            saved.set((int) first, (int) end);
        }

        void checkGaps(List<G> gaps, long firstRequired, long endRequired, boolean isBaseDurable) {
            if (gaps.isEmpty() && isBaseDurable) {
                missingSinceComplete.clear();
            }
            if (gaps.equals(checkedGaps)) {
                return;
            }
            checkedGaps = gaps;
            BitSet lost = new BitSet();
            gaps.forEach(gap -> lost.set((int) gapStart.applyAsLong(gap), (int) gapEnd.applyAsLong(gap)));
            lost.andNot(missingSinceComplete);
            missingSinceComplete.or(lost);
            lost.andNot(saved);
            int firstLost = lost.nextSetBit((int) firstRequired);
            if (firstLost >= 0 && firstLost < endRequired) {
                throw new Violation(
                        "trusted-replica-keeps-data",
                        "node=%d is trusted in shard=%d, but no longer holds the committed %s with %s=%d; gaps=%s"
                                .formatted(nodeId, shard, itemName, numberName, firstLost, gaps));
            }
        }
    }
}
