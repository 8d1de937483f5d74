package io.fencelog.client;

import io.fencelog.api.Limits;
import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One I/O thread, or {@linkplain ClientBuilder#ioThreads several}, with one connection per node and thread. It reads and resolves without a client ID, and any number of {@link
 * FencelogClient}s can share it.
 */
public final class FencelogTransport extends LogOperations implements AutoCloseable {
    private final boolean sessionsOnDemand;

    FencelogTransport(IoLoops loops, boolean sessionsOnDemand) {
        this(loops, sessionsOnDemand, false);
    }

    FencelogTransport(IoLoops loops, boolean sessionsOnDemand, boolean sendsReplays) {
        super(loops, loops.getFirstLoop(), sendsReplays);
        this.sessionsOnDemand = sessionsOnDemand;
    }

    /** Connects as {@link ClientBuilder#connect} does. Closing the client leaves this transport open. */
    public CompletableFuture<FencelogClient> connectClient(String clientId) {
        Limits.checkName("clientId", clientId);
        IoLoop clientLoop = loops.selectClientLoop();
        return PendingCall.start(
                clientLoop,
                (core, call) -> core.connectClient(
                        clientId,
                        sessionsOnDemand,
                        epoch -> call.complete(new FencelogClient(loops, clientLoop, epoch, false)),
                        call::fail));
    }

    /**
     * Returns a view of this transport whose appends and Resolves with an idempotency key are replays, which a shard that is
     * closed after a loss of history accepts. They need the role {@code admin}.
     */
    public LogOperations withReplays() {
        return new FencelogTransport(loops, sessionsOnDemand, true);
    }

    /** Returns how many records this transport has transmitted, counting each resend. */
    public long getSentRecordCount() {
        return loops.getSentRecordCount();
    }

    /** Returns the longest iteration of an I/O thread since the last call. It includes up to 5 ms of waiting for input. */
    public long takeMaxIterationNanos() {
        return loops.takeMaxIterationNanos();
    }

    /**
     * Closes every client of this transport, and waits for its own appends as {@link FencelogClient#close} does. Then it fails the
     * remaining calls and drops the connections.
     */
    @Override
    public void close() {
        loops.close();
    }

    @Override
    boolean isClosed() {
        return loop.isClosed();
    }

    @Override
    IoLoop selectLoop(int shard) {
        return loops.getLoop(shard);
    }

    @Override
    Executor createOutcomeExecutor(int shard) {
        return selectLoop(shard).createOutcomeExecutor();
    }

    @Override
    void sendKeyedAppend(
            ClientCore core, int shard, Command.Append append, long startMillis, Consumer<Reply> callback) {
        core.sendKeyedAppend(shard, markReplay(append), startMillis, callback);
    }

    @Override
    void sendRead(ClientCore core, int shard, Request request, Consumer<Reply> callback) {
        core.call(shard, request, callback);
    }
}
