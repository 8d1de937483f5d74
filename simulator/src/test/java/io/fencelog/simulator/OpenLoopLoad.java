package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** One client that sends keyed deposits to each shard at random times and a given rate, whatever their replies. */
final class OpenLoopLoad {
    private final SimulationContext context;
    private final ClientProcess client;
    private final int paddingBytes;
    private final int[] ratesByShard;
    private final int[] pendingCountsByShard;
    private final List<Long> waitsMillis = new ArrayList<>();
    private boolean running = true;

    OpenLoopLoad(Simulation simulation, Routing routing, int paddingBytes) {
        context = simulation.context;
        this.paddingBytes = paddingBytes;
        client = new ClientProcess(
                context, simulation.cluster, new ClientOptions(2000, 120_000, TimeoutPolicy.RETRY, routing));
        ratesByShard = new int[context.profile().shardCount()];
        pendingCountsByShard = new int[ratesByShard.length];
        context.events().repeatWhile(() -> running, () -> 1, this::sendDeposits);
    }

    void setRate(int shard, int depositsPerSecond) {
        ratesByShard[shard] = depositsPerSecond;
    }

    int getRate(int shard) {
        return ratesByShard[shard];
    }

    int getPendingCount(int shard) {
        return pendingCountsByShard[shard];
    }

    boolean isSettled() {
        return IntStream.of(pendingCountsByShard).allMatch(count -> count == 0);
    }

    void stop() {
        running = false;
    }

    /** Runs the simulation, and returns the 99th percentile of the waits that end within {@code durationMillis}. */
    long measureP99Millis(long durationMillis) {
        return measureWaitMillis(99, durationMillis);
    }

    /** As {@link #measureP99Millis}, for any {@code percentile}; 100 is the longest wait. */
    long measureWaitMillis(int percentile, long durationMillis) {
        waitsMillis.clear();
        context.events().runFor(durationMillis);
        Collections.sort(waitsMillis);
        return waitsMillis.get(Math.min(waitsMillis.size() * percentile / 100, waitsMillis.size() - 1));
    }

    private void sendDeposits() {
        for (int shard = 0; shard < ratesByShard.length; shard++) {
            for (int remainingRate = ratesByShard[shard]; remainingRate > 0; remainingRate -= 1000) {
                if (context.random().nextInt(1000) < remainingRate) {
                    sendDeposit(shard);
                }
            }
        }
    }

    private void sendDeposit(int shard) {
        long startMillis = context.events().getNowMillis();
        KeyedPayment payment = KeyedPayment.createOrdered(context, Payment.createDeposit(context, shard, paddingBytes));
        pendingCountsByShard[shard]++;
        client.core.call(shard, payment.createAppend(), reply -> {
            assertThat(reply).isNotInstanceOf(Reply.Failure.class);
            pendingCountsByShard[shard]--;
            waitsMillis.add(context.events().getNowMillis() - startMillis);
        });
    }
}
