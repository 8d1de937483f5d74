package io.fencelog.node.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChunkBudgetTest {
    private final ChunkBudget<TestHolder> budget = new ChunkBudget<>(100);
    private final List<TestHolder> holders =
            Stream.generate(TestHolder::new).limit(4).toList();

    private static final class TestHolder implements ChunkBudget.Holder {
        String state = "waiting";

        @Override
        public void onGranted() {
            state = "granted";
        }

        @Override
        public void onRevoked() {
            state = "revoked";
        }
    }

    @Test
    void requestsBeyondTheLimitWaitInOrder() {
        requestBytes(60, 50, 10, 50);
        assertStates("granted", "waiting", "waiting", "waiting");

        budget.resize(holders.get(0), 40);
        budget.grantRequests(0);
        assertStates("granted", "granted", "granted", "waiting");

        budget.release(holders.get(1));
        budget.grantRequests(0);
        assertStates("granted", "granted", "granted", "granted");
    }

    @Test
    void requestAboveTheLimitRunsAlone() {
        requestBytes(1, 500, 1, 1);

        budget.release(holders.get(0));
        budget.grantRequests(0);

        assertStates("granted", "granted", "waiting", "waiting");
    }

    @Test
    void loadedHolderYieldsAfterItsTimeAndReadingHolderDoesNot() {
        requestBytes(50, 50, 50, 50);
        budget.markLoaded(holders.get(0), 7);

        budget.grantRequests(6 + ChunkBudget.MIN_HOLD_MILLIS);
        assertStates("granted", "granted", "waiting", "waiting");

        budget.grantRequests(7 + ChunkBudget.MIN_HOLD_MILLIS);
        assertStates("revoked", "granted", "granted", "waiting");
    }

    @Test
    void cancellationFreesReservationsAndDropsRequests() {
        requestBytes(100, 50, 50, 50);

        budget.cancel(holders.subList(0, 2)::contains);
        budget.grantRequests(0);

        assertStates("granted", "waiting", "granted", "granted");
    }

    private void requestBytes(int... byteCounts) {
        for (int index = 0; index < byteCounts.length; index++) {
            budget.request(holders.get(index), byteCounts[index]);
        }
    }

    private void assertStates(String... expectedStates) {
        assertThat(holders).extracting(holder -> holder.state).containsExactly(expectedStates);
    }
}
