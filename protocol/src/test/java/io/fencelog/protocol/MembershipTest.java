package io.fencelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void quorumOfASwapIsAMajorityOfBothTheOldAndTheNewVoters(int replicaCount) {
        List<Integer> voters = IntStream.rangeClosed(0, replicaCount).boxed().toList();
        Membership swap = new Membership(1, voters, List.of(9), true);
        assertThat(Membership.decode(swap.encode())).isEqualTo(swap);

        for (int subset = 0; subset < 1 << voters.size(); subset++) {
            int mask = subset;
            IntPredicate isIncluded = nodeId -> (mask >> nodeId & 1) == 1;
            boolean isQuorum = 2 * Integer.bitCount(mask & ~(1 << replicaCount)) > replicaCount
                    && 2 * Integer.bitCount(mask & ~(1 << (replicaCount - 1))) > replicaCount;

            assertThat(swap.isQuorum(isIncluded)).as("mask=%x", mask).isEqualTo(isQuorum);
            assertThat(swap.selectQuorumValue(voters.stream()
                            .mapToLong(nodeId -> mask >> nodeId & 1)
                            .toArray()))
                    .as("mask=%x", mask)
                    .isEqualTo(isQuorum ? 1 : 0);
            assertThat(swap.withoutSwap().isQuorum(isIncluded)).isEqualTo(2 * Integer.bitCount(mask) > voters.size());
        }
    }
}
