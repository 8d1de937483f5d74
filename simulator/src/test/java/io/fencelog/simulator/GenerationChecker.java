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
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.Replica;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.segment.HistoryGap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what clients see of a cluster that loses history. It replaces the checks against the {@link CommittedLog}, which
 * assume one history. A subscriber follows each shard throughout.
 */
final class GenerationChecker {
    private final Simulation simulation;
    private final ClientCore client;
    private final Set<SessionId> grantedSessions = new HashSet<>();
    private final List<RequestId> sentIds = new ArrayList<>();
    private final Map<RequestId, Long> committedOffsets = new LinkedHashMap<>();
    private final Set<RequestId> neverIds = new HashSet<>();
    private final List<KeyedPayment> keyedPayments = new ArrayList<>();
    private final List<KeyedPayment> cancelledPayments = new ArrayList<>();
    private int pendingKeyedCount;

    /** The committed requests that the last audit did not find in the log. */
    private final Set<RequestId> lostIds = new HashSet<>();

    private final List<Subscriber> subscribers;

    /** The replays since the last audit that were refused for lack of funds. */
    private final List<UnfundedReplay> unfundedReplays = new ArrayList<>();

    /** The shard's end offset was at least {@code minEndOffset} at the call, and at most {@code maxEndOffset} at its reply. */
    private record UnfundedReplay(Payment payment, long minEndOffset, long maxEndOffset) {}

    GenerationChecker(Simulation simulation) {
        this.simulation = simulation;
        simulation.cluster.permitHistoryLoss();
        client = new ClientProcess(simulation.context, simulation.cluster, ClientOptions.DEFAULT).core;

        subscribers = IntStream.range(0, simulation.context.profile().shardCount())
                .mapToObj(Subscriber::new)
                .toList();
        subscribers.forEach(Subscriber::poll);
    }

    /** Runs {@code callback} once a grant succeeds. */
    void connectClient(String clientId, Consumer<ClientEpoch> callback) {
        client.connectClient(
                clientId,
                epoch -> {
                    checkProperty("epoch-issued-once", grantedSessions.add(epoch.getSessionId()), epoch.getSessionId());
                    callback.accept(epoch);
                },
                failure -> connectClient(clientId, callback));
    }

    RequestId sendDeposit(ClientEpoch epoch, int shard) {
        return sendPayment(epoch, Payment.createDeposit(simulation.context, shard, 100));
    }

    /** Transfers 1 from the account that gets the deposits of {@code shard}. */
    RequestId sendTransfer(ClientEpoch epoch, int shard, int payeeShard) {
        return sendPayment(epoch, createTransfer(shard, payeeShard));
    }

    Payment createTransfer(int shard, int payeeShard) {
        long payer = LedgerModel.findAccounts(shard, subscribers.size())[0];
        long payee = LedgerModel.findAccounts(payeeShard, subscribers.size())[1];
        return Payment.create(simulation.context, new LedgerOperation.Transfer(payer, payee, 1), 0);
    }

    private RequestId sendPayment(ClientEpoch epoch, Payment payment) {
        RequestId id = epoch.allocateRequestId(payment.shard());
        sentIds.add(id);
        epoch.send(id, payment.key(), payment.payload(), new AppendListener() {
            @Override
            public void onOutcome(Outcome outcome) {
                recordOutcome(id, outcome);
            }

            @Override
            public void onFailure(Reply.Failure failure) {
                checkProperty(
                        "valid-request-accepted",
                        failure.code() == ErrorCode.HISTORY_LOST && epoch.isFenced(),
                        failure);
            }
        });
        return id;
    }

    /** Sends a payment that every later audit repeats. */
    void sendKeyed(KeyedPayment payment) {
        keyedPayments.add(payment);
        repeatKeyed(payment);
    }

    /** Cancels a payment that was never sent. Once that is acknowledged, every later retry sends the payment. */
    void cancelKeyed(KeyedPayment payment) {
        client.call(payment.payment().shard(), payment.createResolve(), reply -> {
            if (reply instanceof Reply.Verdicts) {
                cancelledPayments.add(payment);
            }
        });
    }

    /** Retries every key, as engines do after an outage. */
    void retryKeys() {
        keyedPayments.forEach(this::repeatKeyed);
        for (KeyedPayment payment : cancelledPayments) {
            pendingKeyedCount++;
            client.call(payment.payment().shard(), payment.createAppend(), reply -> {
                pendingKeyedCount--;
                checkProperty("verdict-final", !(reply instanceof Reply.Applied), payment.getRequestId());
            });
        }
    }

    /** Replays every acknowledged keyed payment and cancellation, as an administrator does before {@code keys reconcile}. */
    void replayKeys() {
        // Without an audit in between, this recovery may have discarded the records that decide the earlier refusals.
        unfundedReplays.clear();
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        keyedPayments.stream()
                .filter(payment -> isAcknowledged(payment.getRequestId()))
                .forEach(payment -> replies.add(replayPayment(payment)));
        cancelledPayments.forEach(payment ->
                replies.add(sendCall(payment.payment().shard(), new Request.Replay(payment.createResolve()))));
        for (CompletableFuture<Reply> reply : replies) {
            simulation.pollUntil("call-answered", reply::isDone);
            checkProperty(
                    "valid-request-accepted",
                    !(reply.join() instanceof Reply.Failure failure) || failure.code() == ErrorCode.HISTORY_LOST,
                    reply.join());
        }
    }

    /** The ledger refuses the replay of a transfer without funds, so the operator replays a deposit and repeats it. */
    private CompletableFuture<Reply> replayPayment(KeyedPayment payment) {
        int shard = payment.payment().shard();
        long minEndOffset = getEndOffsets(shard, Replica::isLeading).min().orElse(0);
        return sendCall(shard, new Request.Replay(payment.createAppend())).thenCompose(reply -> {
            if (!(reply instanceof Reply.Failure failure
                    && failure.code() == ErrorCode.INVALID_REQUEST
                    && failure.message().contains("lacks amount="))) {
                return CompletableFuture.completedFuture(reply);
            }
            long maxEndOffset = getEndOffsets(shard, replica -> true).max().orElse(Long.MAX_VALUE);
            unfundedReplays.add(new UnfundedReplay(payment.payment(), minEndOffset, maxEndOffset));
            return replayFunding(payment)
                    .thenCompose(funding -> funding instanceof Reply.Failure
                            ? CompletableFuture.completedFuture(funding)
                            : replayPayment(payment));
        });
    }

    private LongStream getEndOffsets(int shard, Predicate<Replica> filter) {
        return simulation.cluster.getNodes().stream()
                .flatMap(node -> node.findReplica(shard).stream())
                .filter(filter)
                .mapToLong(replica -> ReplicaChecker.readState(replica, ShardState::getEndOffset));
    }

    /** Requires that the records of {@code log} left the debited account without the amount during each refused replay. */
    private void auditUnfundedReplays(Subscriber log) {
        for (UnfundedReplay replay : unfundedReplays) {
            if (replay.payment().shard() != log.shard) {
                continue;
            }
            LedgerOperation.Transfer transfer = decodeTransfer(replay.payment());
            long balance = 0;
            boolean lackedAmount = false;
            for (int endOffset = 0; endOffset <= Math.min(replay.maxEndOffset(), log.records.size()); endOffset++) {
                balance +=
                        endOffset == 0 ? 0 : getBalanceChange(log.records.get(endOffset - 1), transfer.debitAccount());
                lackedAmount |= endOffset >= replay.minEndOffset() && balance < transfer.amount();
            }
            checkProperty(
                    "valid-request-accepted",
                    lackedAmount,
                    "the replay of %s was refused for lack of funds, but no endOffset in [%d, %d] lacks them"
                            .formatted(transfer, replay.minEndOffset(), replay.maxEndOffset()));
        }
    }

    private static long getBalanceChange(LogRecord record, long account) {
        LedgerOperation operation = Objects.requireNonNull(LedgerOperation.decode(record.payload()));
        if (!LedgerResult.decode(record.result()).isPosted()) {
            return 0;
        }
        long keyAccountAmount = operation.getKeyAccount() == account ? operation.amount() : 0;
        return operation instanceof LedgerOperation.Transfer transfer
                ? (transfer.creditAccount() == account ? transfer.amount() : 0) - keyAccountAmount
                : keyAccountAmount;
    }

    private static LedgerOperation.Transfer decodeTransfer(Payment payment) {
        return (LedgerOperation.Transfer) Objects.requireNonNull(LedgerOperation.decode(payment.payload()));
    }

    private CompletableFuture<Reply> replayFunding(KeyedPayment payment) {
        LedgerOperation.Transfer transfer = decodeTransfer(payment.payment());
        Payment deposit = Payment.create(
                simulation.context, new LedgerOperation.Deposit(transfer.debitAccount(), transfer.amount()), 0);
        return sendCall(
                deposit.shard(),
                new Request.Replay(KeyedPayment.createUnordered(simulation.context, deposit)
                        .createAppend()));
    }

    private void repeatKeyed(KeyedPayment payment) {
        RequestId id = payment.getRequestId();
        pendingKeyedCount++;
        boolean wasAcknowledged = isAcknowledged(id);
        client.call(id.shard(), payment.createAppend(), reply -> {
            pendingKeyedCount--;
            if (reply instanceof Reply.Failure failure) {
                checkProperty(
                        "valid-request-accepted",
                        failure.code().isRetriable() || failure.code() == ErrorCode.HISTORY_LOST,
                        failure);
                return;
            }
            long offset = RecordVerdict.ofFirstRecord(reply).offset();
            // A concurrent retry may get its duplicate before the first attempt gets its reply.
            boolean isFirstRecord = !wasAcknowledged && committedOffsets.getOrDefault(id, offset) == offset;
            checkProperty(
                    "at-most-once",
                    isFirstRecord || !(reply instanceof Reply.Applied),
                    "requestId=%s was applied at offsets %s and %d".formatted(id, committedOffsets.get(id), offset));
            committedOffsets.put(id, offset);
        });
    }

    /** The index has exactly the keys of the surviving log, and an acknowledged key that it lacks is reported as lost. */
    private void auditKeys(Subscriber log) {
        Map<RequestId, CompletableFuture<Reply>> lookups = new LinkedHashMap<>();
        keyedPayments.stream()
                .filter(payment -> payment.payment().shard() == log.shard)
                .forEach(payment -> lookups.put(payment.getRequestId(), sendCall(log.shard, payment.createLookup())));
        lookups.forEach((id, lookup) -> {
            simulation.pollUntil("call-answered", lookup::isDone);
            int offset = log.ids.indexOf(id);
            Reply reply = lookup.join();
            String details = "requestId=%s at offset=%d was answered %s".formatted(id, offset, reply);
            checkProperty("at-most-once", offset == log.ids.lastIndexOf(id), details);
            if (offset >= 0) {
                checkProperty(
                        "verdict-true",
                        reply instanceof Reply.Verdicts
                                && RecordVerdict.ofFirstRecord(reply).offset() == offset,
                        details);
            } else {
                checkProperty(
                        "verdict-true",
                        reply instanceof Reply.Failure failure
                                ? failure.code() == ErrorCode.HISTORY_LOST
                                : reply instanceof Reply.Done && !isAcknowledged(id),
                        details);
            }
        });
    }

    /** Permits the subscriber of {@code shard} to be told that it must skip {@code gap}. */
    void recordAbandonedGap(int shard, HistoryGap gap) {
        subscribers.get(shard).abandonedOffsets.set((int) gap.fromOffset(), (int) gap.endOffset());
    }

    boolean isAcknowledged(RequestId id) {
        return committedOffsets.containsKey(id);
    }

    Set<RequestId> getLostIds() {
        return lostIds;
    }

    /** Returns the acknowledged requests that {@code node} has applied. */
    Set<RequestId> findAppliedIds(SimulatedNode node) {
        return committedOffsets.keySet().stream()
                .filter(id -> !lostIds.contains(id)
                        && node.findReplica(id.shard())
                                .filter(replica -> committedOffsets.get(id)
                                                < replica.getState().getEndOffset()
                                        && replica.getAppliedIndex()
                                                <= replica.getRaft().getLog().getDurableIndex())
                                .isPresent())
                .collect(Collectors.toSet());
    }

    /** Retries {@code request} until the client's deadline. */
    CompletableFuture<Reply> sendCall(int shard, Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        client.call(shard, request, reply::complete);
        return reply;
    }

    Reply awaitReply(int shard, Request request) {
        CompletableFuture<Reply> reply = sendCall(shard, request);
        simulation.pollUntil("call-answered", reply::isDone);
        return reply.join();
    }

    /** Resolves every request so far, and compares the answers and the subscribers with the logs. Requires no load. */
    void auditHistory(Set<RequestId> expectedSurvivors) {
        simulation.pollUntil("call-answered", () -> pendingKeyedCount == 0);
        retryKeys();
        simulation.pollUntil("call-answered", () -> pendingKeyedCount == 0);
        Map<RequestId, Object> answers = resolveAll();
        lostIds.clear();
        for (Subscriber subscriber : subscribers) {
            int shard = subscriber.shard;
            Subscriber log = new Subscriber(shard);
            readToEnd(log);
            auditKeys(log);
            auditUnfundedReplays(log);

            for (RequestId id : sentIds) {
                if (id.shard() == shard) {
                    auditRequest(id, answers.get(id), log);
                    checkProperty(
                            "survivor-keeps-its-writes", !expectedSurvivors.contains(id) || !lostIds.contains(id), id);
                }
            }

            simulation.pollUntil(
                    "subscriber-continues",
                    () -> subscriber.generation == log.generation && subscriber.ids.size() >= log.ids.size());
            List<RequestId> receivedIds = List.copyOf(subscriber.ids);
            // A credit may have arrived since the log was read.
            if (receivedIds.size() > log.ids.size()) {
                readToEnd(log);
            }
            checkProperty(
                    "subscriber-skips-nothing",
                    Collections.indexOfSubList(log.ids, receivedIds) == 0,
                    receivedIds + "; expected " + log.ids);
        }
        unfundedReplays.clear();
    }

    /** Returns a verdict or an error code for each request. */
    private Map<RequestId, Object> resolveAll() {
        Map<RequestId, Object> answers = new LinkedHashMap<>();
        sentIds.forEach(id ->
                client.resolve(id, verdict -> answers.put(id, verdict), failure -> answers.put(id, failure.code())));
        simulation.pollUntil("call-answered", () -> answers.size() == sentIds.size());
        return answers;
    }

    private void auditRequest(RequestId id, Object answer, Subscriber log) {
        int offset = log.ids.indexOf(id);
        boolean predatesLoss = Generation.of(id.epoch()) < log.generation;
        String details = "requestId=%s at offset=%d was answered %s".formatted(id, offset, answer);
        if (offset >= 0) {
            checkProperty(
                    "verdict-true", answer instanceof Committed committed && committed.offset() == offset, details);
            checkProperty("verdict-final", !neverIds.contains(id), details);
        } else if (answer instanceof Never) {
            checkProperty("verdict-final", !isAcknowledged(id), details);
        } else {
            checkProperty("verdict-true", answer == ErrorCode.HISTORY_LOST && predatesLoss, details);
            if (isAcknowledged(id)) {
                lostIds.add(id);
            }
        }
        if (answer instanceof Outcome outcome) {
            recordOutcome(id, outcome);
        }
    }

    private void recordOutcome(RequestId id, Outcome outcome) {
        if (outcome instanceof Committed committed) {
            committedOffsets.put(id, committed.offset());
        } else if (outcome instanceof Never) {
            neverIds.add(id);
        }
    }

    /** Also requires that no transfer has two credits among the records that it reads. */
    private void readToEnd(Subscriber log) {
        Set<RequestId> creditedIds = new HashSet<>();
        Reply.Entries page;
        do {
            page = (Reply.Entries) awaitReply(log.shard, log.createRead(0));
            List<LogRecord> records = RecordPages.decodePage(log.shard, log.ids.size(), Integer.MAX_VALUE, page)
                    .records();
            log.records.addAll(records);
            records.stream()
                    .flatMap(record -> CreditOrigin.of(record).map(CreditOrigin::transferRequestId).stream())
                    .forEach(id -> checkProperty("payee-paid-once", creditedIds.add(id), id));
            log.addPage(page);
        } while (log.ids.size() < page.endOffset());
    }

    private static void checkProperty(String property, boolean holds, Object details) {
        if (!holds) {
            throw new Violation(property, details.toString());
        }
    }

    /** Keeps the request ID of each record, and discards those from the surviving offset on when it is told to. */
    private final class Subscriber {
        final int shard;
        final BitSet abandonedOffsets = new BitSet();

        /** Null at each abandoned offset that was skipped. */
        final List<@Nullable RequestId> ids = new ArrayList<>();

        /** Filled only by {@link #readToEnd}. */
        final List<LogRecord> records = new ArrayList<>();

        long generation;

        Subscriber(int shard) {
            this.shard = shard;
        }

        Request createRead(int waitMillis) {
            return new Request.Read(ids.size(), 1000, 1 << 20, waitMillis, generation);
        }

        void addPage(Reply.Entries page) {
            for (LogRecord record : RecordPages.decodePage(shard, ids.size(), Integer.MAX_VALUE, page)
                    .records()) {
                checkProperty("subscriber-skips-nothing", record.offset() == ids.size(), record);
                ids.add(record.requestId());
            }
            generation = page.generation();
        }

        void poll() {
            client.call(shard, createRead(500), reply -> {
                if (reply instanceof Reply.Entries page) {
                    addPage(page);
                } else if (((Reply.Failure) reply).details() instanceof FailureDetails.SurvivingHistory surviving) {
                    while (ids.size() < surviving.survivingOffset()) {
                        checkProperty("subscriber-skips-nothing", abandonedOffsets.get(ids.size()), reply);
                        ids.add(null);
                    }
                    ids.subList((int) surviving.survivingOffset(), ids.size()).clear();
                    generation = surviving.generation();
                }
                // A slow subscriber returns only after the log has grown past its offset.
                simulation.context.events().scheduleMillis(simulation.context.drawChance(0.05) ? 5000 : 1, this::poll);
            });
        }
    }
}
