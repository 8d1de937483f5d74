package io.fencelog.harness.bench.load;

import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.api.Unknown;
import io.fencelog.api.Verdict;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.LogOperations;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.Setting;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Sends transfers under idempotency keys, and repeats some of them through a second transport. Thread-safe. */
final class KeyedSender {
    private static final int DELAYED_CAPACITY = 1024;

    private final RunContext context;
    private final FencelogTransport otherEngine;
    private final LongAdder pendingRepetitionCount = new LongAdder();

    /** Each of these is repeated when another takes its element. */
    private final AtomicReferenceArray<KeyedTransfer> delayed = new AtomicReferenceArray<>(DELAYED_CAPACITY);

    private volatile boolean stopped;

    private record KeyedTransfer(Transfer transfer, String idempotencyKey, long createdAtMillis) {}

    KeyedSender(RunContext context) {
        this.context = context;
        otherEngine = context.connectTransport();
    }

    /** Sends {@code transfer} under a new key, or that of its hold, until that has a verdict. Throws if the client's buffer is full. */
    void sendTransfer(LogOperations engine, Transfer transfer, Consumer<Verdict> listener) {
        Workload.Clients clients = context.workload.clients();
        KeyedTransfer keyed = new KeyedTransfer(
                transfer,
                Objects.requireNonNullElseGet(
                        transfer.findHoldKey(),
                        () -> clients.idempotencyKeys().createKey(context.options.clientIdPrefix())),
                clients.idempotencyKeys() == KeyMode.TIMED ? System.currentTimeMillis() : KeyTimes.NO_TIME);
        sendAttempt(engine, keyed, listener);
        ThreadLocalRandom random = ThreadLocalRandom.current();
        if (random.nextDouble() < clients.duplicatesPerWrite()) {
            KeyedTransfer earlier =
                    random.nextBoolean() ? delayed.getAndSet(random.nextInt(DELAYED_CAPACITY), keyed) : null;
            pendingRepetitionCount.increment();
            repeatTransfer(
                    earlier == null || mayExpireSoon(earlier) ? keyed : earlier,
                    verdict -> pendingRepetitionCount.decrement());
        }
    }

    long getPendingRepetitionCount() {
        return pendingRepetitionCount.sum();
    }

    /** Starts no further repetition, and blocks until those that were started have an outcome. */
    void stopSending() {
        stopped = true;
        otherEngine.close();
    }

    /** An expired key gets no verdict, so its repetition would stay pending. */
    private boolean mayExpireSoon(KeyedTransfer keyed) {
        long retentionMillis = otherEngine.getMetadata().getSetting(Setting.KEY_RETENTION_MILLIS);
        long timeMillis = KeyTimes.selectEarlierTime(
                keyed.createdAtMillis,
                KeyId.of(keyed.transfer.key(), keyed.idempotencyKey).timeMillis());
        return retentionMillis > 0 && KeyTimes.isExpired(timeMillis, System.currentTimeMillis() - retentionMillis / 2);
    }

    private void sendAttempt(LogOperations engine, KeyedTransfer keyed, Consumer<Verdict> listener) {
        Transfer transfer = keyed.transfer;
        long invokeMicros = context.clock.getMicros();
        engine.append(transfer.key(), transfer.payload(), keyed.idempotencyKey, keyed.createdAtMillis)
                .whenComplete((answer, failure) -> {
                    if (failure != null) {
                        context.measurements.recordError(failure);
                    }
                    Outcome outcome = failure == null
                            ? answer
                            : new Unknown(engine.getRequestId(transfer.key(), keyed.idempotencyKey));
                    context.measurements.recordStages(outcome.requestId(), transfer, invokeMicros);
                    context.recorder.recordWrite(transfer, outcome.requestId(), invokeMicros, outcome);
                    if (outcome instanceof Verdict verdict) {
                        listener.accept(verdict);
                    } else {
                        context.scheduleRetry(() -> repeatTransfer(keyed, listener));
                    }
                });
    }

    private void repeatTransfer(KeyedTransfer keyed, Consumer<Verdict> listener) {
        if (stopped) {
            return;
        }
        try {
            sendAttempt(otherEngine, keyed, listener);
        } catch (FencelogException e) {
            context.measurements.recordError(e);
            context.scheduleRetry(() -> repeatTransfer(keyed, listener));
        }
    }
}
