package io.fencelog.server.net;

import io.fencelog.protocol.codec.MessageCodec;
import io.fencelog.protocol.transport.ChannelOwner;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The threads that read, decrypt, decode, encrypt and write for the connections of a {@link NodeLoop}. Without a processor to spare there are none,
 * and the loop does that itself. See journal/io-threads.md.
 */
public final class IoThreads {
    /** The event loop and the WAL writer take about 1.5 processors, and an I/O thread half of one. */
    private static final int MIN_PROCESSORS_FOR_ONE_THREAD = 3;

    private static final int MIN_PROCESSORS_FOR_TWO_THREADS = 6;

    private final List<PollingLoop> loops;
    private final IoThread clientThread;
    private final List<IoThread> peerThreads;
    private int peerSocketCount;

    /** The event loop of some sockets, and the way from it to the node's loop. */
    record IoThread(EventLoop loop, ChannelOwner owner, ReadSizes readSizes) {}

    IoThreads(EventLoop nodeLoop, String threadName, int threadCount) {
        loops = Stream.generate(() -> new PollingLoop(threadName))
                .limit(threadCount)
                .toList();
        List<? extends EventLoop> socketLoops = loops.isEmpty() ? List.of(nodeLoop) : loops;
        MessageCodec encoder = new MessageCodec();
        // Clients have a queue of their own also on a shared thread, so that their flood does not stop the peers'
        // input.
        ChannelOwner clientOwner = new ChannelOwner(nodeLoop, encoder, new MessageCodec());
        clientThread = new IoThread(socketLoops.get(0), clientOwner, new ReadSizes(clientOwner::isQueueFull));
        peerThreads = socketLoops.stream()
                .skip(socketLoops.size() == 1 ? 0 : 1)
                .map(loop -> new IoThread(
                        loop, new ChannelOwner(nodeLoop, encoder, new MessageCodec()), new ReadSizes(() -> false)))
                .toList();
    }

    /**
     * Returns the number of threads for a node that has {@code processorCount} processors, unless {@code -Dfencelog.ioThreads} sets it. Without TLS one
     * thread keeps up, and a second would only poll.
     */
    public static int getThreadCount(int processorCount, boolean usesTls) {
        return Integer.getInteger(
                "fencelog.ioThreads",
                usesTls && processorCount >= MIN_PROCESSORS_FOR_TWO_THREADS
                        ? 2
                        : processorCount >= MIN_PROCESSORS_FOR_ONE_THREAD ? 1 : 0);
    }

    public List<LoopTimes> getTimes() {
        return loops.stream().map(PollingLoop::getTimes).toList();
    }

    /** Returns the one thread of all clients, to which their {@link HandshakeQueue} belongs. */
    IoThread getClientThread() {
        return clientThread;
    }

    /** Returns the thread for another socket of a peer. Called on the node's loop. */
    IoThread selectPeerThread() {
        return peerThreads.get(Math.floorMod(peerSocketCount++, peerThreads.size()));
    }

    void allowPollingWhile(BooleanSupplier condition) {
        loops.forEach(loop -> loop.allowPollingWhile(condition));
    }

    /** Closes every socket and waits for the threads to end. The node's loop must still run. */
    void stop() {
        loops.forEach(PollingLoop::stopThread);
    }
}
