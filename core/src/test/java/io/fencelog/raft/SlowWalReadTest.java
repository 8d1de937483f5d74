package io.fencelog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SlowWalReadTest {
    private final RaftGroup group = new RaftGroup(5);

    @Test
    void bareMajorityWithAnOldDiskWaitsForVotersThatReadTheirWal() {
        assertThat(group.tryElect(1)).isTrue();
        int oldDurableCount = group.get(3).durableCount;
        group.connectOnly(1, 2, 3);
        long index = group.propose(1);
        long term = group.get(1).raft.getTerm();
        assertThat(group.get(1).getCommitIndex()).isEqualTo(index);
        group.get(3).durableCount = oldDurableCount;
        restartAllNodes(List.of(1, 2));
        group.connectOnly(3, 4, 5);
        group.run(10_000);

        assertThat(group.tryElect(3)).isFalse();

        group.connectOnly(1, 2, 3, 4, 5);
        assertThat(group.tryElect(3)).isTrue();
        assertThat(group.get(3).raft.getLog().getTerm(index)).isEqualTo(term);
    }

    @Test
    void fourVotersDoNotWaitForTheFifth() {
        restartAllNodes(List.of(1));
        group.connectOnly(2, 3, 4, 5);

        assertThat(group.tryElect(3)).isTrue();
    }

    private void restartAllNodes(List<Integer> readingIds) {
        for (int nodeId = 1; nodeId <= 5; nodeId++) {
            group.get(nodeId).restart();
            group.get(nodeId).readingWal = readingIds.contains(nodeId);
        }
    }
}
