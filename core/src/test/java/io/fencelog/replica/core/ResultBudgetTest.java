package io.fencelog.replica.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.Storage;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ResultBudgetTest {
    private final AtomicLong backlogBytes = new AtomicLong(16 << 20);
    private final Storage storage = (Storage) Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) ->
                    method.getName().equals("getBacklogBytes") ? (Object) backlogBytes.longValue() : (Object) true);
    private final ResultBudget budget = new ResultBudget(storage, Tuning.forHeap(256 << 20));

    @Test
    void workersAndBacklogShareOneLimit() {
        budget.addBacklogBytes(4 << 20);
        budget.addWorkerBytes(4 << 20);
        assertThat(budget.hasRoom()).isFalse();
        assertThat(budget.hasRoomForWorker()).isFalse();

        budget.addWorkerBytes(-1);
        assertThat(budget.hasRoom()).isTrue();
    }

    @Test
    void queuedBatchesWaitWhileTheBacklogIsFull() {
        budget.addBacklogBytes(backlogBytes.longValue());
        assertThat(budget.hasRoomForWorker()).isFalse();

        backlogBytes.set(0);
        assertThat(budget.hasRoom()).isTrue();
        assertThat(budget.hasRoomForWorker()).isTrue();
    }
}
