package io.fencelog.replica.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.Storage;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ResultBudgetTest {
    @Test
    void queuedBatchesWaitWhileTheBacklogIsFull() {
        AtomicLong backlogBytes = new AtomicLong(16 << 20);
        Storage storage = (Storage) Proxy.newProxyInstance(
                Storage.class.getClassLoader(),
                new Class<?>[] {Storage.class},
                (proxy, method, arguments) ->
                        method.getName().equals("getBacklogBytes") ? (Object) backlogBytes.longValue() : (Object) true);
        ResultBudget budget = new ResultBudget(storage, Tuning.forHeap(256 << 20));

        budget.addBacklogBytes(backlogBytes.longValue());
        assertThat(budget.hasRoomForWorker()).isFalse();

        backlogBytes.set(0);
        assertThat(budget.hasRoom()).isTrue();
        assertThat(budget.hasRoomForWorker()).isTrue();
    }
}
