package io.fencelog.simulator;

import io.fencelog.backup.NodeArchive;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.node.Node;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.node.flow.CallLimits;
import io.fencelog.node.flow.TimeSlice;
import io.fencelog.node.startup.NodeEnvironment;
import io.fencelog.node.startup.StartupMonitor;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.WireVersion;
import io.fencelog.storage.DiskStorage;
import io.fencelog.storage.Storage;
import io.fencelog.storage.disk.ObservedDisk;
import io.fencelog.storage.file.PausableExecutor;
import io.fencelog.storage.file.StorageExecutors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One boot of a node: the production {@link Node} and {@link DiskStorage}, on simulated threads and sockets. */
final class NodeProcess {
    private static final int ARCHIVE_CACHE_BYTES = 16 << 10;
    private static final int ARCHIVE_BYTES_PER_SECOND = 128 << 10;
    private static final int ARCHIVE_DELAY_MILLIS = 10;
    private static final int LOOP_DELAY_MICROS = 30;
    private static final int DECODED_CALLS_PER_STEP = 4;
    private static final int AWAITED_APPLY_MICROS = 500;
    private static final int HAND_OFF_BYTES = 256;
    private static final int DISK_OUTLIER_MICROS = 50_000;

    final PeerAdmission admission;

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final SimulatedNode machine;
    private final List<SimulatedThread> threads = new ArrayList<>();
    private final SimulatedThread eventLoop;
    private final NodeSockets sockets;
    private final Map<SimulatedClientSocket, Queue<Consumer<Node>>> clientInputs = new LinkedHashMap<>();
    private final TimeSlice inputSlice;
    final Storage storage;
    private final Node node;

    /** Set while the process loads its replicas. */
    private @Nullable StartupMonitor startupMonitor;

    /** Set while a storage task runs. */
    private @Nullable SimulatedDiskTask diskTask;

    private int pauseCount;
    private int diskHangCount;
    private int keyReaderHangCount;
    private boolean tickQueued;
    private boolean isInLoopIteration;

    NodeProcess(SimulationContext context, SimulatedCluster cluster, SimulatedNode machine, long loadMillis) {
        this.context = context;
        this.cluster = cluster;
        this.machine = machine;
        eventLoop = new SimulatedThread(
                context.events(),
                () -> machine.clock.getBusyMicros() + context.drawDelay(LOOP_DELAY_MICROS),
                this::isScheduled,
                tasks -> machine.runTask(() -> runLoopIteration(tasks)));
        threads.add(eventLoop);
        inputSlice = new TimeSlice(machine.clock, TimeSlice.MAX_NANOS);
        cluster.network.setSenderClock(machine.id, machine.clock);
        sockets = new NodeSockets(cluster, context.coverage(), machine.id, this);
        storage = openStorage();
        ClusterMetadata seedMetadata = cluster.createSeedMetadata();
        admission = PeerAdmission.load(machine.id, seedMetadata, storage, machine.clock, context.random());
        NodeEnvironment environment = new NodeEnvironment(
                storage,
                hasApplyWorkers(machine.id) ? createApplyWorkers() : null,
                /* loaderThreadCount= */ 8,
                sockets,
                admission,
                machine.clock,
                context.random().split(),
                () -> DivergentMachine.wrap(
                        new LedgerStateMachine(), this::chargeStep, machine.invertsTransfers, cluster.installedRelease),
                context.coverage(),
                new CallLimits.Reads(8192, 4 << 20),
                cluster.archiveStores.isEmpty() ? null : createArchive(),
                metadata -> {
                    sockets.addAddresses(metadata);
                    admission.updateMetadata(metadata);
                },
                cluster.installedRelease.formatVersion);

        sockets.addAddresses(seedMetadata);
        startupMonitor = loadMillis == 0 ? null : new StartupMonitor(machine.id, seedMetadata, environment);
        node = new Node(machine.id, seedMetadata, context.profile().tuning(), environment, Runnable::run);
        if (loadMillis > 0) {
            context.events().scheduleMillis(loadMillis, this::finishLoading);
        }
        context.events().scheduleMicros(context.drawDelay(LOOP_DELAY_MICROS), this::resumeThreads);
        context.events().repeatWhile(this::isAlive, () -> Node.TICK_MILLIS, this::queueTick);
    }

    private NodeArchive createArchive() {
        return new NodeArchive(
                cluster.archiveStores,
                ARCHIVE_CACHE_BYTES,
                ARCHIVE_BYTES_PER_SECOND,
                task -> context.events().scheduleMillis(context.drawDelay(ARCHIVE_DELAY_MILLIS), task),
                millis -> task -> context.events().scheduleMillis(millis, () -> eventLoop.execute(task)));
    }

    static boolean hasApplyWorkers(int nodeId) {
        return nodeId % 2 == 0;
    }

    Node getNode() {
        return node;
    }

    Storage getStorage() {
        return storage;
    }

    NodeSockets getSockets() {
        return sockets;
    }

    Message.Hello createHello() {
        return new Message.Hello(
                WireVersion.CURRENT,
                WireVersion.CURRENT,
                SimulatedCluster.CLUSTER_ID,
                machine.id,
                TrafficClass.CONTROL,
                admission.getIdentity(),
                false);
    }

    boolean isForeign() {
        return machine.isForeign();
    }

    boolean isAlive() {
        return machine.getProcess() == this;
    }

    /** Returns whether every write so far has completed. */
    boolean isStorageIdle() {
        return storage.getLagMillis() == 0
                && threads.stream().allMatch(thread -> thread == eventLoop || thread.isIdle());
    }

    /** Returns a condition that holds once every write so far has completed, whatever is written later. */
    BooleanSupplier createWriteBarrier() {
        long startMillis = machine.clock.getMonotonicMillis();
        List<BooleanSupplier> barriers = threads.stream()
                .filter(thread -> thread != eventLoop)
                .map(SimulatedThread::createBarrier)
                .toList();
        return () -> storage.getLagMillis() < machine.clock.getMonotonicMillis() - startMillis
                && barriers.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    /** Queues {@code input} on the event loop. */
    void submit(Consumer<Node> input) {
        eventLoop.execute(() -> input.accept(node));
    }

    /** Queues what a client's socket delivers. An iteration reads these sockets for one time slice. */
    void submitClientInput(SimulatedClientSocket socket, Consumer<Node> input) {
        clientInputs.computeIfAbsent(socket, unused -> new ArrayDeque<>()).add(input);
        wakeEventLoop();
    }

    void deliverPeerMessage(int senderId, PeerMessage received) {
        PeerMessage message = admission.filterMessage(senderId, received);
        if (message == null) {
            return;
        }
        if (startupMonitor != null) {
            startupMonitor.onPeerMessage(senderId, message);
        } else {
            eventLoop.execute(() -> node.onPeerMessage(senderId, message));
        }
    }

    /** Stops all threads, as SIGSTOP does. Inputs accumulate. */
    ActiveFault pause() {
        pauseCount++;
        return () -> {
            pauseCount--;
            resumeThreads();
        };
    }

    /** Stops the storage threads only. */
    ActiveFault hangDisk() {
        diskHangCount++;
        return () -> {
            diskHangCount--;
            resumeThreads();
        };
    }

    /** Stops the searches of the key index only. */
    ActiveFault hangKeyReader() {
        keyReaderHangCount++;
        return () -> {
            keyReaderHangCount--;
            resumeThreads();
        };
    }

    private void finishLoading() {
        node.finishStartup(startupMonitor);
        startupMonitor = null;
        resumeThreads();
    }

    /** The other threads have processors of their own, and their delays stand for their work. */
    private void chargeStep() {
        machine.chargeMicros(isInLoopIteration ? cluster.stepMicros : 0);
    }

    private boolean isScheduled() {
        return isAlive() && pauseCount == 0 && startupMonitor == null;
    }

    private void readClientSockets() {
        inputSlice.start();
        for (Queue<Consumer<Node>> inputs : List.copyOf(clientInputs.values())) {
            int inputCount = 0;
            do {
                machine.chargeMicros(cluster.stepMicros / DECODED_CALLS_PER_STEP);
                inputs.remove().accept(node);
            } while (!inputs.isEmpty() && (++inputCount % TimeSlice.INPUTS_PER_CHECK != 0 || !inputSlice.isOver()));
        }
        clientInputs.values().removeIf(Queue::isEmpty);
        inputSlice.finish(!clientInputs.isEmpty());
    }

    private void wakeEventLoop() {
        if (eventLoop.isIdle()) {
            eventLoop.execute(() -> {});
        }
    }

    private void resumeThreads() {
        threads.forEach(SimulatedThread::scheduleTasks);
    }

    private void queueTick() {
        if (startupMonitor != null && pauseCount == 0) {
            startupMonitor.tick();
        } else if (!tickQueued) {
            tickQueued = true;
            eventLoop.execute(() -> {
                tickQueued = false;
                node.tick();
            });
        }
    }

    /** A backlog is split at random, so that a resumed node may act before it has read all of its sockets. */
    private void runLoopIteration(Queue<Runnable> tasks) {
        isInLoopIteration = true;
        for (int remaining = 1 + context.random().nextInt(2 * tasks.size());
                remaining > 0 && !tasks.isEmpty();
                remaining--) {
            chargeStep();
            tasks.remove().run();
        }
        readClientSockets();
        node.flush();
        if (node.runDeferredWork() || !clientInputs.isEmpty()) {
            wakeEventLoop();
        }
        isInLoopIteration = false;
        if (!isForeign()) {
            cluster.replicaChecker.checkNode(machine);
        }
    }

    private SimulatedApplyWorkers createApplyWorkers() {
        Random random = new Random(storage.getDirectoryId());
        return new SimulatedApplyWorkers(
                createApplyThread(random, 1500 * Node.TICK_MILLIS),
                createApplyThread(random, AWAITED_APPLY_MICROS),
                machine.id % 4 == 0 ? 0 : HAND_OFF_BYTES,
                this::wakeEventLoop);
    }

    private Executor createApplyThread(Random random, int maxDelayMicros) {
        SimulatedThread thread = new SimulatedThread(
                context.events(), () -> random.nextInt(maxDelayMicros), this::isScheduled, tasks -> {
                    for (int remaining = 1 + random.nextInt(2 * tasks.size());
                            remaining > 0 && !tasks.isEmpty();
                            remaining--) {
                        machine.runTask(tasks.remove());
                    }
                });
        threads.add(thread);
        return thread;
    }

    private Storage openStorage() {
        StorageExecutors executors = new StorageExecutors(
                this::postStorageCompletion,
                createDiskThread(),
                createDiskThread(),
                createPausableThread(),
                createPausableThread(),
                createDiskThread(),
                List.of(
                        createDiskThread(() -> keyReaderHangCount == 0),
                        createDiskThread(() -> keyReaderHangCount == 0)));
        try {
            return DiskStorage.open(
                    new ObservedDisk(machine.disk.getFiles(), name -> (bytes, isSync) -> onDeviceWrite(bytes)),
                    SimulatedCluster.CLUSTER_ID,
                    machine.id,
                    context.profile().storageOptions(),
                    executors,
                    machine.clock);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void postStorageCompletion(Runnable completion) {
        if (diskTask == null) {
            eventLoop.execute(completion);
        } else {
            diskTask.addCompletion(() -> eventLoop.execute(completion));
        }
    }

    private void onDeviceWrite(long bytes) {
        if (diskTask != null && bytes > 0) {
            diskTask.addTransfer(bytes);
        }
    }

    private void runDiskTask(Runnable task, Runnable callback) {
        SimulatedDiskTask waits = new SimulatedDiskTask(context.events(), machine);
        diskTask = waits;
        machine.runTask(task);
        diskTask = null;
        machine.clock.setBlockedMicros(0);
        waits.replaySteps(this::isAlive, callback);
    }

    /** An occasional outlier lets the other threads overtake this one by many tasks. */
    private long drawDiskDelayMicros() {
        boolean outlier = context.drawChance(context.profile().diskOutlierShare());
        return context.drawDelay(
                        outlier ? DISK_OUTLIER_MICROS : context.profile().diskMicros())
                + machine.disk.getExtraDelayMicros();
    }

    private PausableExecutor createPausableThread() {
        return new PausableExecutor(createDiskThread(), remainingNanos -> diskTask.addPause(remainingNanos));
    }

    private Executor createDiskThread() {
        return createDiskThread(() -> true);
    }

    private Executor createDiskThread(BooleanSupplier isRunnable) {
        SimulatedThread thread = new SimulatedThread(
                context.events(),
                this::drawDiskDelayMicros,
                () -> isScheduled() && diskHangCount == 0 && isRunnable.getAsBoolean(),
                (tasks, callback) -> runDiskTask(tasks.remove(), callback));
        threads.add(thread);
        return thread;
    }
}
