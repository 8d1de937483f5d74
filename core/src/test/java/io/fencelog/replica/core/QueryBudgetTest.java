package io.fencelog.replica.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RaftMessage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryBudgetTest {
    private final QueryBudget budget = new QueryBudget();

    @Test
    void leaderHoldsOnlySmallQueriesAndHalfOfThemForOneShard() {
        assertThat(List.of(budget.tryHoldQuery(33, 8, 0), budget.tryHoldQuery(9, 97, 0)))
                .containsOnly(false);
        assertThat(List.of(fillShard(), fillShard(), fillShard())).containsExactly(8192L, 8192L, 0L);

        budget.releaseQuery();

        assertThat(fillShard()).isEqualTo(1);
    }

    @Test
    void votersShareTheExcessAndReturnItWhenTheyHalt() {
        List<QueryRunner> runners = Stream.generate(() -> new QueryRunner(1 << 10, budget, () -> 0))
                .limit(8)
                .toList();
        RaftMessage.QueryCheck check = new RaftMessage.QueryCheck(0, 0, 1, 1, 1, 1, false, List.of(new byte[1 << 16]));
        for (QueryRunner runner : runners) {
            assertThat(budget.canQueueCheck(0)).isTrue();
            IntStream.range(0, 1000).forEach(unused -> runner.addCheck(check));
        }
        assertThat(budget.canQueueCheck(0)).isFalse();

        runners.get(0).dropChecks();

        assertThat(budget.canQueueCheck(0)).isTrue();
    }

    private long fillShard() {
        return IntStream.range(0, 100_000)
                .takeWhile(heldCount -> budget.tryHoldQuery(17, 33, heldCount))
                .count();
    }
}
