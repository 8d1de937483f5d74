package io.fencelog.node.generation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.LogRun;
import io.fencelog.raft.LogStatus;
import io.fencelog.raft.Survivor;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeptPrefixTest {
    private static final List<Integer> THREE_VOTERS = List.of(1, 2, 3);
    private static final List<Integer> FOUR_VOTERS = List.of(1, 2, 3, 4);

    @Test
    void keepsWhatAShorterLogKnowsToBeCommitted() {
        assertThat(findKeptIndex(
                        createSurvivor(1, 5, new LogRun(2, 20, FOUR_VOTERS, false)),
                        createSurvivor(2, 9, new LogRun(2, 12, FOUR_VOTERS, false))))
                .isEqualTo(9);
    }

    @Test
    void countsAVoterOnlyThroughItsLastMatchingEntry() {
        assertThat(findKeptIndex(
                        createSurvivor(
                                1, 5, new LogRun(2, 10, THREE_VOTERS, false), new LogRun(4, 20, THREE_VOTERS, false)),
                        createSurvivor(
                                2, 5, new LogRun(2, 8, THREE_VOTERS, false), new LogRun(3, 30, THREE_VOTERS, false))))
                .isEqualTo(8);
    }

    @Test
    void keepsWhatTheVotersBeforeAPromotionCommitted() {
        assertThat(findKeptIndex(
                        createSurvivor(
                                1, 5, new LogRun(2, 10, THREE_VOTERS, false), new LogRun(2, 20, FOUR_VOTERS, false)),
                        createSurvivor(
                                2, 5, new LogRun(2, 10, THREE_VOTERS, false), new LogRun(2, 15, FOUR_VOTERS, false))))
                .isEqualTo(10);
    }

    @Test
    void keepsWhatTheVotersOfAReplacedRemovalCommitted() {
        assertThat(findKeptIndex(
                        createSurvivor(
                                2, 5, new LogRun(2, 10, FOUR_VOTERS, false), new LogRun(3, 11, FOUR_VOTERS, false)),
                        createSurvivor(
                                1, 5, new LogRun(2, 10, FOUR_VOTERS, false), new LogRun(2, 11, THREE_VOTERS, false))))
                .isEqualTo(10);
    }

    @Test
    void lateEntriesCountOnlyBeforeAFenceOnAMajority() {
        LogRun fence = new LogRun(4, 11, THREE_VOTERS, false);
        LogRun lateEntries = new LogRun(2, 10, THREE_VOTERS, true);
        Survivor leader = createSurvivor(1, 5, new LogRun(2, 10, THREE_VOTERS, false), fence);

        assertThat(findKeptIndex(leader, createSurvivor(2, 5, new LogRun(2, 7, THREE_VOTERS, false), lateEntries)))
                .isEqualTo(7);
        assertThat(findKeptIndex(leader, createSurvivor(2, 5, lateEntries, fence)))
                .isEqualTo(11);
    }

    @Test
    void entriesAssumedLateCountIfNoVoterCanReplaceThem() {
        LogRun assumedLate = new LogRun(2, 10, THREE_VOTERS, true, true);
        LogRun prefix = new LogRun(2, 7, THREE_VOTERS, true, true);
        Survivor leader = createSurvivor(1, 5, assumedLate, new LogRun(4, 11, THREE_VOTERS, false));
        Survivor follower = createSurvivor(2, 5, assumedLate);
        Survivor conflicting = createSurvivor(3, 5, prefix, new LogRun(3, 8, THREE_VOTERS, false));

        assertThat(findKeptIndex(leader, follower, createSurvivor(3, 5, prefix)))
                .isEqualTo(10);
        assertThat(findKeptIndex(leader, follower, conflicting)).isEqualTo(7);
        assertThat(findKeptIndex(leader, follower)).isEqualTo(5);
        assertThat(findKeptIndex(leader, follower, createSurvivor(3, 0, new LogRun(0, 0, List.of(), false))))
                .isEqualTo(5);
    }

    @Test
    void learnerCompletesNoMajority() {
        assertThat(findKeptIndex(
                        createSurvivor(1, 5, new LogRun(2, 20, THREE_VOTERS, false)),
                        createSurvivor(4, 5, new LogRun(2, 20, THREE_VOTERS, false))))
                .isEqualTo(5);
    }

    /** The first survivor has the best log. */
    private static long findKeptIndex(Survivor... survivors) {
        return KeptPrefix.findKeptIndex(survivors[0], List.of(survivors));
    }

    private static Survivor createSurvivor(int nodeId, long commitIndex, LogRun... runs) {
        LogRun last = runs[runs.length - 1];
        LogStatus log = new LogStatus(true, last.term(), last.lastIndex(), List.of(runs));
        return new Survivor(nodeId, 0, last.term(), commitIndex, log, last.voters(), false, false);
    }
}
