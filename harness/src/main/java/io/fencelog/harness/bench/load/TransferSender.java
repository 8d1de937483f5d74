package io.fencelog.harness.bench.load;

import io.fencelog.api.Committed;
import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.api.Verdict;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.PreparedAppend;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.harness.bench.workload.Transfer;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each transfer to its commit as a correct application would: an unknown outcome is resolved, and only a never
 * verdict leads to a new request ID. Thread-safe.
 */
final class TransferSender {
    private final RunContext context;
    private final Consumer<Verdict> settledListener;
    private final LongAdder startedCount = new LongAdder();
    private final LongAdder finishedCount = new LongAdder();
    private volatile boolean stopped;
    private final @Nullable KeyedSender keyedSender;

    TransferSender(RunContext context, Consumer<Verdict> settledListener) {
        this.context = context;
        this.settledListener = settledListener;
        keyedSender = context.workload.clients().idempotencyKeys() == KeyMode.NONE ? null : new KeyedSender(context);
    }

    /** How a transfer ended. */
    enum Completion {
        COMMITTED,
        COMMITTED_AFTER_NEVER,
        /** The client refused the transfer before it had a request ID. */
        REFUSED,
        /** A void has overtaken this hold. */
        VOIDED
    }

    void sendTransfer(ClientSlot slot, Transfer transfer, Consumer<Completion> listener) {
        startedCount.increment();
        new PendingTransfer(slot, transfer, listener).sendRequest();
    }

    /** Returns at least the number of transfers that have not ended. */
    long getPendingCount() {
        long finished = finishedCount.sum();
        return startedCount.sum() - finished + (keyedSender == null ? 0 : keyedSender.getPendingRepetitionCount());
    }

    /** Starts no further request, and blocks until the repetitions that were started have an outcome. */
    void stopSending() {
        stopped = true;
        if (keyedSender != null) {
            keyedSender.stopSending();
        }
    }

    private final class PendingTransfer {
        private final ClientSlot slot;
        private final Transfer transfer;
        private final Consumer<Completion> listener;
        private boolean resent;

        PendingTransfer(ClientSlot slot, Transfer transfer, Consumer<Completion> listener) {
            this.slot = slot;
            this.transfer = transfer;
            this.listener = listener;
        }

        void sendRequest() {
            if (!stopped) {
                slot.getClient().thenAccept(this::sendThrough);
            }
        }

        private void sendThrough(FencelogClient client) {
            long invokeMicros = context.clock.getMicros();
            PreparedAppend request;
            try {
                // The bursts of scenarios use sessions, whose fences they examine.
                if (keyedSender != null && Transfer.readIntendedMicros(transfer.payload()) != Transfer.UNSCHEDULED) {
                    keyedSender.sendTransfer(client, transfer, this::onVerdict);
                    return;
                }
                request = client.prepare(transfer.key(), transfer.payload());
            } catch (FencelogException | IllegalStateException e) {
                onRefusal(client, e);
                return;
            }
            request.send().whenComplete((outcome, failure) -> {
                context.measurements.recordStages(request.id(), transfer, invokeMicros);
                if (failure != null) {
                    context.measurements.recordError(failure);
                }
                context.recorder.recordWrite(
                        transfer, request.id(), invokeMicros, failure == null ? outcome : new Unknown(request.id()));
                if (outcome instanceof Verdict verdict) {
                    onVerdict(verdict);
                } else {
                    resolveRequest(request.id(), context.clock.getMicros());
                }
            });
        }

        private void onRefusal(FencelogClient client, RuntimeException refusal) {
            if (!client.equals(slot.getClient().getNow(null))) {
                sendRequest(); // The client was restarted after this transfer had selected it.
                return;
            }
            context.measurements.recordError(refusal);
            if (resent) {
                context.scheduleRetry(this::sendRequest);
            } else {
                context.measurements.recordRefusal(
                        client.getShard(transfer.key()), Transfer.readIntendedMicros(transfer.payload()));
                finishTransfer(Completion.REFUSED);
            }
        }

        /** All attempts are recorded as one Resolve from {@code invokeMicros}, so that the checker sees the whole wait. */
        private void resolveRequest(RequestId id, long invokeMicros) {
            slot.getClient().thenCompose(client -> client.resolve(id)).whenComplete((verdict, failure) -> {
                if (failure == null) {
                    context.recorder.recordSettlement(transfer, invokeMicros, verdict);
                    onVerdict(verdict);
                } else {
                    context.measurements.recordError(failure);
                    context.scheduleRetry(() -> resolveRequest(id, invokeMicros));
                }
            });
        }

        private void onVerdict(Verdict verdict) {
            settledListener.accept(verdict);
            if (verdict instanceof Committed committed) {
                context.measurements.recordCommit(
                        verdict.requestId().shard(), Transfer.readIntendedMicros(transfer.payload()));
                if (CreditMonitor.isSampled(transfer, committed)) {
                    context.measurements.awaitedCreditCount.increment();
                    new CreditMonitor(context)
                            .measureLag(slot, transfer, committed, context.measurements.awaitedCreditCount::decrement);
                }
                sendFollowUps();
                finishTransfer(resent ? Completion.COMMITTED_AFTER_NEVER : Completion.COMMITTED);
            } else if (transfer.findHoldKey() != null) {
                context.measurements.neverCount.increment();
                finishTransfer(Completion.VOIDED);
            } else {
                context.measurements.neverCount.increment();
                resent = true;
                sendRequest();
            }
        }

        /** Precedes the end of this transfer, so that the pending count does not reach 0 between them. */
        private void sendFollowUps() {
            if (transfer.card() != null) {
                for (Transfer followUp : transfer.card().followUps()) {
                    followUp.writeIntendedMicros(context.clock.getMicros());
                    sendTransfer(slot, followUp, completion -> {});
                }
            }
        }

        private void finishTransfer(Completion completion) {
            finishedCount.increment();
            listener.accept(completion);
        }
    }
}
