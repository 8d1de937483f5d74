package io.fencelog.simulator;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.LogRecord;
import io.fencelog.api.Never;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.client.core.AppendListener;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An application under one client ID. It stores each request ID before sending, resolves the stored ones after a
 * restart, and sends a payment under a new request ID only after a never verdict.
 */
final class TransferEngine {
    private static final int MAX_UNSETTLED_PAYMENTS = 100;

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final String clientId;
    private final ClientOptions options;

    // The application's database, which survives restarts.
    private final Queue<Payment> unsentPayments = new ArrayDeque<>();
    private final Map<RequestId, Payment> pendingPayments = new LinkedHashMap<>();
    private final List<RequestId> issuedIds = new ArrayList<>();

    private ClientProcess process;
    private @Nullable ClientEpoch epoch;
    private IntConsumer commitListener = shard -> {};

    private int diskFullCount;

    TransferEngine(SimulationContext context, SimulatedCluster cluster, String clientId, ClientOptions options) {
        this.context = context;
        this.cluster = cluster;
        this.clientId = clientId;
        this.options = options;
        startProcess();
    }

    /** Passes the shard of each committed payment to {@code listener}. */
    void setCommitListener(IntConsumer listener) {
        commitListener = listener;
    }

    boolean isConnected() {
        return epoch != null;
    }

    /** Returns whether every submitted payment is known to be committed. */
    boolean isSettled() {
        return unsentPayments.isEmpty() && pendingPayments.isEmpty();
    }

    boolean hasCapacity() {
        return unsentPayments.size() + pendingPayments.size() < MAX_UNSETTLED_PAYMENTS;
    }

    List<RequestId> getIssuedIds() {
        return issuedIds;
    }

    void submitPayment(Payment payment) {
        unsentPayments.add(payment);
        sendPayments();
    }

    /** Takes a request ID without sending anything under it, which later requests must not wait for forever. */
    void skipRequestId(int shard, boolean cancel) {
        if (epoch != null) {
            RequestId id = epoch.allocateRequestId(shard);
            issuedIds.add(id);
            if (cancel) {
                epoch.cancel(id);
            }
        }
    }

    /** Sends a read, whose replies {@link ReplyChecker} checks. */
    void sendRead(int shard, Request request) {
        if (epoch != null) {
            epoch.read(shard, request, reply -> {});
        }
    }

    /** Starts a successor at once. The old process runs for {@code overlapMillis} more, and finds itself fenced. */
    void restart(long overlapMillis, boolean closeSession) {
        Trace.LOG.info("restarting clientId={}", clientId);
        if (closeSession && epoch != null) {
            epoch.close(() -> {});
        }
        if (epoch == null || overlapMillis == 0) {
            process.kill();
        } else {
            context.events().scheduleMillis(overlapMillis, process::kill);
        }
        startProcess();
    }

    @Override
    public String toString() {
        return "clientId=%s connected=%s unsent=%d pending=%s"
                .formatted(clientId, isConnected(), unsentPayments.size(), pendingPayments.keySet());
    }

    private void startProcess() {
        epoch = null;
        process = new ClientProcess(context, cluster, options);
        connect();
        pendingPayments.keySet().forEach(id -> resolve(process.core, id));
    }

    private void connect() {
        process.core.connectClient(
                clientId,
                connected -> {
                    epoch = connected;
                    sendPayments();
                },
                failure -> connect());
    }

    int getDiskFullCount() {
        return diskFullCount;
    }

    private void resolve(ClientCore core, RequestId id) {
        core.resolve(id, this::recordOutcome, failure -> resolve(core, id));
    }

    private void sendPayments() {
        if (epoch != null && epoch.isFenced()) {
            throw new Violation("latest-process-not-fenced", epoch.getSessionId() + " was fenced without a successor");
        }
        while (epoch != null && !unsentPayments.isEmpty()) {
            Payment payment = unsentPayments.remove();
            RequestId id = epoch.allocateRequestId(payment.shard());
            pendingPayments.put(id, payment);
            issuedIds.add(id);
            epoch.send(id, payment.key(), payment.payload(), new AppendListener() {
                @Override
                public void onOutcome(Outcome outcome) {
                    recordOutcome(outcome);
                }

                @Override
                public void onFailure(Reply.Failure failure) {
                    if (failure.code() != ErrorCode.DISK_FULL
                            || context.coverage().getCount(RareState.DISK_FULL_REFUSAL) == 0) {
                        throw new Violation("valid-request-accepted", "requestId=" + id + " ended with " + failure);
                    }
                    diskFullCount++;
                    recordOutcome(new Never(id));
                }
            });
        }
    }

    private void recordOutcome(Outcome outcome) {
        RequestId id = outcome.requestId();
        if (outcome instanceof Committed committed) {
            checkCommitted(committed, pendingPayments.remove(id));
            commitListener.accept(id.shard());
        } else if (outcome instanceof Never) {
            cluster.getHistory(id.shard()).checkNever(id);
            Payment payment = pendingPayments.remove(id);
            if (payment != null) {
                context.coverage().count(RareState.RESEND_AFTER_NEVER);
                submitPayment(payment);
            }
        } else {
            context.coverage().count(RareState.UNKNOWN_OUTCOME);
        }
    }

    private void checkCommitted(Committed committed, @Nullable Payment payment) {
        RequestId id = committed.requestId();
        RecordHistory history = cluster.getHistory(id.shard());
        LogRecord record = history.checkCommitted(id);
        if (payment != null && !Arrays.equals(record.payload(), payment.payload())) {
            throw new Violation("payload-preserved", "requestId=" + id + " was applied with another payload");
        }
        if (!committed.detailsTrimmed()) {
            history.checkCommitted(id, committed.offset(), committed.result());
        }
    }
}
