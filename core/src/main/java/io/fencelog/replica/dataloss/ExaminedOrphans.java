package io.fencelog.replica.dataloss;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.PairRanges;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What a {@link PairRecovery} has learned about the orphans at the other shard, in one generation of that shard. */
final class ExaminedOrphans {
    // The examined orphans that are not logged as settled.
    final List<MessageRange> identifiedRanges = new ArrayList<>();
    final List<MessageRange> unidentifiedRanges = new ArrayList<>();

    /** See {@link Command.MatchOrphans}. */
    final List<MessageRange> matchedRanges = new ArrayList<>();

    /** Whether this shard's history may have the request of an examined orphan. */
    boolean mayRepeatOrphan;

    long identifiedCount;
    long unidentifiedCount;

    /** The settled orphans that were examined again; see {@link #findReturnedOrphans}. */
    private final List<MessageRange> reexaminedRanges = new ArrayList<>();

    private final ShardState state;
    private final int otherShard;
    private final boolean repeatsLegacySearch;

    ExaminedOrphans(ShardState state, int otherShard, boolean repeatsLegacySearch) {
        this.state = state;
        this.otherShard = otherShard;
        this.repeatsLegacySearch = repeatsLegacySearch;
    }

    List<MessageRange> removeExamined(List<MessageRange> ranges) {
        return MessageRange.subtractAll(
                ranges,
                Stream.of(state.getOrphans().getSettledRanges(otherShard), identifiedRanges, unidentifiedRanges)
                        .flatMap(List::stream)
                        .toList());
    }

    /**
     * Returns the unexamined, settled orphans in the destination's last stream. It has then returned to a copy from before the restart,
     * and only their records show whether a later message repeats one.
     */
    List<MessageRange> findReturnedOrphans(PairRanges own, PairRanges other) {
        return MessageRange.subtractAll(
                other.findOrphans(own).stream()
                        .filter(range ->
                                range.generation() == other.getLastReceived().generation())
                        .toList(),
                Stream.of(reexaminedRanges, identifiedRanges, unidentifiedRanges)
                        .flatMap(List::stream)
                        .toList());
    }

    /** {@code causeCount} of the orphans in {@code range} name their request. An operator has already skipped the rest of a legacy range. */
    void recordExamined(MessageRange range, int causeCount, PairRanges other) {
        boolean isIdentified = causeCount == range.getCount();
        if (removeExamined(List.of(range)).isEmpty()) {
            range.appendTo(reexaminedRanges);
            mayRepeatOrphan |= !isIdentified
                    && (!state.getOrphans().isLegacyRange(range)
                            || state.getOrphans().mayLackLegacyMessage(otherShard, other.lostGeneration()));
            return;
        }
        identifiedCount += causeCount;
        if (isIdentified || state.getOrphans().isLegacyRange(range)) {
            range.appendTo(!isIdentified && repeatsLegacySearch ? unidentifiedRanges : identifiedRanges);
            mayRepeatOrphan |=
                    !isIdentified && state.getOrphans().mayLackLegacyMessage(otherShard, other.lostGeneration());
        } else {
            range.appendTo(unidentifiedRanges);
            unidentifiedCount += range.getCount() - causeCount;
            mayRepeatOrphan = true;
        }
    }
}
