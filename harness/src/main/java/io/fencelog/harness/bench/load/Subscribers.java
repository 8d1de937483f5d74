package io.fencelog.harness.bench.load;

import io.fencelog.api.LogRecord;
import io.fencelog.api.OffsetTrimmedException;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.checker.history.Event;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The workload's subscribers, each of which tails every shard. */
public final class Subscribers {
    private final RunContext context;
    private final Set<String> loadClientIds;
    private final List<Tail> tails = new ArrayList<>();

    /** Subscribes from the end of each shard. Lag is measured on the records of {@code loadClientIds}. */
    public Subscribers(RunContext context, Set<String> loadClientIds, List<ShardDescription> shards) {
        this.context = context;
        this.loadClientIds = loadClientIds;
        int subscriberCount = context.workload.clients().subscribers();
        List<FencelogTransport> transports = Stream.generate(context::connectTransport)
                .limit(Math.min(
                        subscriberCount, Math.max(1, Runtime.getRuntime().availableProcessors() / 6)))
                .toList();
        for (int subscriber = 0; subscriber < subscriberCount; subscriber++) {
            for (ShardDescription shard : shards) {
                Tail tail = new Tail(transports.get(subscriber % transports.size()), subscriber, shard.shard());
                tails.add(tail);
                tail.subscribeFrom(shard.endOffset(), shard.generation());
            }
        }
    }

    /** Waits until every subscriber has reached the end offsets in {@code shards}, and records how far each got. */
    public void awaitOffsets(List<ShardDescription> shards, Duration timeout) {
        Polling.pollCondition(
                () -> tails.stream()
                        .allMatch(tail ->
                                tail.nextOffset >= shards.get(tail.shard).endOffset()),
                timeout);
        tails.forEach(tail ->
                context.recorder.recordEvent(new Event.SubscriptionEnd(tail.shard, tail.subscriber, tail.nextOffset)));
    }

    /** One subscription, which ends when its transport is closed. */
    private final class Tail {
        private final FencelogTransport transport;
        private final int subscriber;
        private final int shard;
        private volatile long nextOffset;

        Tail(FencelogTransport transport, int subscriber, int shard) {
            this.transport = transport;
            this.subscriber = subscriber;
            this.shard = shard;
        }

        void subscribeFrom(long offset, long generation) {
            nextOffset = offset;
            transport
                    .subscribe(shard, offset, generation, page -> page.records().forEach(this::onRecord))
                    .getCompletion()
                    .whenComplete((unused, failure) -> {
                        if (failure != null
                                && Futures.unwrapFailure(failure) instanceof OffsetTrimmedException trimmed) {
                            context.measurements.trimmedSubscriptionCount.increment();
                            subscribeFrom(trimmed.getFirstRetainedOffset(), generation);
                        }
                    });
        }

        private void onRecord(LogRecord record) {
            context.recorder.recordDelivery(subscriber, nextOffset, record);
            boolean isOwnTransfer = record.idempotencyKey() == null
                    ? loadClientIds.contains(record.requestId().clientId())
                    : Transfer.isFromGenerator(record.payload(), context.options.getShare());
            if (isOwnTransfer) {
                context.measurements.recordSince(
                        context.measurements.subscriberLag, Transfer.readIntendedMicros(record.payload()));
            }
            nextOffset = record.offset() + 1;
        }
    }
}
