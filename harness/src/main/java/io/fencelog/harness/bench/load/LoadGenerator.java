package io.fencelog.harness.bench.load;

import io.fencelog.api.Limits;
import io.fencelog.api.Outcome;
import io.fencelog.api.RequestId;
import io.fencelog.api.Unknown;
import io.fencelog.api.Verdict;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.Measurements;
import io.fencelog.harness.bench.context.RunClock;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.load.TransferSender.Completion;
import io.fencelog.harness.bench.workload.AccountSampler;
import io.fencelog.harness.bench.workload.CardPayments;
import io.fencelog.harness.bench.workload.PoissonArrivals;
import io.fencelog.harness.bench.workload.RateSchedule;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.bench.workload.TransferFactory;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.harness.bench.workload.Workload.SenderWait;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.KeyId;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts writes, reads, Resolves and client restarts at their intended times, whatever the cluster answers. Each kind of
 * operation is split into lanes: independent Poisson processes, each with its own sender thread and transport, so that
 * a flood of reads does not delay writes inside this process.
 */
public final class LoadGenerator {
    /** With one record per batch, an I/O thread that also records the history saturates at about 200,000. */
    private static final int OPERATIONS_PER_LANE_SECOND = 150_000;

    /** A sender that is this far behind when the load ends counts its remaining arrivals as unsent. */
    private static final long MAX_OVERRUN_MICROS = 1_000_000;

    /** Each connecting client opens a session on every shard, so this bounds the calls that wait on a node. */
    private static final int MAX_CONNECTING_CLIENTS = 256;

    private final RunContext context;
    private final Workload workload;
    private final Measurements measurements;
    private final SplittableRandom seedSource;
    private final RequestSample settledRequests;
    private final TransferSender transferSender;
    private final List<ClientSlot> slots = new ArrayList<>();
    private final List<FencelogTransport> writeTransports = new ArrayList<>();
    private final List<Runnable> lanes = new ArrayList<>();
    private final LongAdder pendingCallCount = new LongAdder();

    private interface ArrivalHandler {
        void onArrival(double second, long intendedMicros);
    }

    /** Blocks until all clients are connected. */
    public LoadGenerator(RunContext context) {
        this.context = context;
        workload = context.workload;
        measurements = context.measurements;
        seedSource = new SplittableRandom(
                workload.seed() + context.options.getShare().index());
        Workload.Clients clients = workload.clients();
        settledRequests = new RequestSample(clients.resolveAge());
        transferSender = new TransferSender(
                context, clients.resolvesPerWrite() > 0 ? settledRequests::addRequest : verdict -> {});

        int writeLaneCount = clients.transports().orElse(computeLaneCount(workload.rate()));
        List<List<ClientSlot>> slotsByTransport = connectClients(Math.min(clients.count(), writeLaneCount));
        addLanes(
                workload.rate(),
                writeLaneCount,
                clients.senderWait(),
                (index, random) -> createWriter(index, random, slotsByTransport.get(index % slotsByTransport.size())));
        addLanes(workload.rate().scaleBy(clients.readsPerWrite()), (index, random) -> createReader(random));
        addLanes(workload.rate().scaleBy(clients.resolvesPerWrite()), (index, random) -> createResolver(random));
        addLanes(
                RateSchedule.of(clients.restartsPerSecond()),
                (index, random) -> (second, intendedMicros) ->
                        slots.get(random.nextInt(slots.size())).restartClient());
    }

    /** Starts the sender threads, which end with the load. */
    public List<CompletableFuture<@Nullable Void>> startSenders() {
        return lanes.stream()
                .map(lane -> RunContext.startThread("sender", lane))
                .toList();
    }

    public Set<String> getClientIds() {
        return slots.stream().map(ClientSlot::getClientId).collect(Collectors.toSet());
    }

    public long getPendingTransferCount() {
        return transferSender.getPendingCount();
    }

    /** Sends {@code count} transfers at once through all clients; the future completes when all have ended. */
    public CompletableFuture<BurstResult> sendBurst(int count, Supplier<Transfer> transfers) {
        Limits.checkRange("count", count, 1, Integer.MAX_VALUE);
        CompletableFuture<BurstResult> result = new CompletableFuture<>();
        Map<Completion, Long> counts = new ConcurrentHashMap<>();
        AtomicInteger remainingCount = new AtomicInteger(count);
        for (int index = 0; index < count; index++) {
            transferSender.sendTransfer(slots.get(index % slots.size()), transfers.get(), completion -> {
                counts.merge(completion, 1L, Long::sum);
                if (remainingCount.decrementAndGet() == 0) {
                    result.complete(new BurstResult(
                            counts.getOrDefault(Completion.COMMITTED, 0L),
                            counts.getOrDefault(Completion.COMMITTED_AFTER_NEVER, 0L),
                            counts.getOrDefault(Completion.REFUSED, 0L)));
                }
            });
        }
        return result;
    }

    /**
     * Waits for the pending operations, and returns whether they all ended. After {@code timeout} it abandons the clients,
     * which records their requests as unknown. In either case, no transfer is sent after it returns.
     */
    public boolean drainOperations(Duration timeout) {
        boolean drained = Polling.pollCondition(
                () -> transferSender.getPendingCount() == 0 && pendingCallCount.sum() == 0, timeout);
        transferSender.stopSending();
        if (!drained) {
            slots.forEach(slot -> slot.getClient().thenAccept(FencelogClient::abandon));
            writeTransports.forEach(FencelogTransport::close);
        }
        return drained;
    }

    private static int computeLaneCount(RateSchedule schedule) {
        int maxLaneCount = Math.min(
                TransferFactory.MAX_FACTORIES - 1,
                Math.max(1, Runtime.getRuntime().availableProcessors() / 3));
        return (int) Math.min(maxLaneCount, Math.ceil(schedule.getMaxRate() / OPERATIONS_PER_LANE_SECOND));
    }

    private List<List<ClientSlot>> connectClients(int transportCount) {
        List<List<ClientSlot>> slotsByTransport = new ArrayList<>();
        for (int transportIndex = 0; transportIndex < transportCount; transportIndex++) {
            FencelogTransport transport = context.connectTransport();
            writeTransports.add(transport);
            int firstIndex = slots.size();
            while (slots.size() < workload.clients().count() * (transportIndex + 1) / transportCount) {
                if (slots.size() >= MAX_CONNECTING_CLIENTS) {
                    Futures.await(
                            slots.get(slots.size() - MAX_CONNECTING_CLIENTS).getClient());
                }
                slots.add(new ClientSlot(
                        context, transport, context.options.createClientId(Integer.toString(slots.size()))));
            }
            slotsByTransport.add(List.copyOf(slots.subList(firstIndex, slots.size())));
        }
        slots.forEach(slot -> Futures.await(slot.getClient()));
        return slotsByTransport;
    }

    private void addLanes(RateSchedule schedule, BiFunction<Integer, RandomGenerator, ArrivalHandler> handlerFactory) {
        addLanes(schedule, computeLaneCount(schedule), SenderWait.PARK, handlerFactory);
    }

    private void addLanes(
            RateSchedule schedule,
            int laneCount,
            SenderWait wait,
            BiFunction<Integer, RandomGenerator, ArrivalHandler> handlerFactory) {
        for (int index = 0; index < laneCount; index++) {
            PoissonArrivals arrivals = new PoissonArrivals(schedule.scaleBy(1.0 / laneCount), seedSource.split());
            ArrivalHandler handler = handlerFactory.apply(index, seedSource.split());
            lanes.add(() -> runLane(arrivals, wait, handler));
        }
    }

    private void runLane(PoissonArrivals arrivals, SenderWait wait, ArrivalHandler handler) {
        RunClock clock = context.clock;
        while (true) {
            double second = arrivals.nextSecond();
            long intendedMicros = clock.toMicros(second);
            if (!clock.awaitMicros(intendedMicros, wait)) {
                return;
            }
            if (clock.getMicros() - MAX_OVERRUN_MICROS > clock.getStopMicros()) {
                measurements.unsentCount.increment();
            } else {
                handler.onArrival(second, intendedMicros);
            }
        }
    }

    private ArrivalHandler createWriter(int laneIndex, RandomGenerator random, List<ClientSlot> laneSlots) {
        TransferFactory factory = new TransferFactory(workload, laneIndex, random);
        CardPayments cards = new CardPayments(
                workload,
                factory,
                random,
                () -> workload.clients().idempotencyKeys().createKey(context.options.clientIdPrefix()),
                context.cardCurrency);
        return (second, intendedMicros) -> {
            for (Transfer transfer : cards.drawSteps(factory.createScheduled(second, intendedMicros))) {
                transfer.writeGenerator(context.options.getShare());
                measurements.recordSince(measurements.sendLag, intendedMicros);
                transferSender.sendTransfer(
                        laneSlots.get(random.nextInt(laneSlots.size())), transfer, completion -> {});
            }
        };
    }

    private ArrivalHandler createReader(RandomGenerator random) {
        FencelogTransport transport = context.connectTransport();
        AccountSampler sampler = new AccountSampler(workload, random);
        return (second, intendedMicros) -> {
            long account = sampler.sampleAccount(second);
            int shard = Accounts.getShard(account, transport.getShardCount());
            long invokeMicros = context.clock.getMicros();
            trackCall(
                    transport.query(shard, LedgerQuery.encodeBalance(account)),
                    measurements.failedReadCount,
                    answer -> {
                        measurements.recordSince(measurements.readLatency, intendedMicros);
                        context.recorder.recordRead(shard, account, invokeMicros, LedgerQuery.decodeBalance(answer));
                    });
        };
    }

    private ArrivalHandler createResolver(RandomGenerator random) {
        FencelogTransport transport = context.connectTransport();
        return (second, intendedMicros) -> {
            Verdict settled = settledRequests.sampleRequest(random);
            if (settled != null) {
                RequestId id = settled.requestId();
                long invokeMicros = context.clock.getMicros();
                CompletableFuture<? extends Outcome> call = KeyId.isKeyEpoch(id.epoch()) && random.nextBoolean()
                        ? transport
                                .lookUp(id)
                                .<Outcome>thenApply(found -> found.isPresent() ? found.orElseThrow() : new Unknown(id))
                        : transport.resolve(id);
                trackCall(call, measurements.failedResolveCount, verdict -> {
                    measurements.recordSince(measurements.resolveLatency, intendedMicros);
                    context.recorder.recordRepeatedResolve(settled, invokeMicros, verdict);
                });
            }
        };
    }

    private <T> void trackCall(CompletableFuture<T> call, LongAdder failureCount, Consumer<T> listener) {
        pendingCallCount.increment();
        call.thenAccept(listener).whenComplete((unused, failure) -> {
            if (failure != null) {
                failureCount.increment();
                measurements.recordError(failure);
            }
            pendingCallCount.decrement();
        });
    }
}
