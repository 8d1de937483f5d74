package io.fencelog.simulator;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.backup.BackupSource;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.client.core.Replies;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;

/** The production client and the executor of one process that takes backups. */
final class BackupMachine {
    final BackupSource source;

    private final EventQueue events;
    private final ClientProcess client;
    private ToLongBiFunction<Integer, Request> callDelays = (shard, request) -> 0;
    private long blockedUntilMillis;
    private boolean alive = true;

    BackupMachine(Simulation simulation) {
        SimulationContext context = simulation.context;
        events = context.events();
        client = new ClientProcess(
                context, simulation.cluster, new ClientOptions(1000, 2000, TimeoutPolicy.RETRY, Routing.LEADER));
        source = new BackupSource(
                simulation.cluster.getMetadata(),
                this::sendCall,
                task -> scheduleTask(Math.max(0, blockedUntilMillis - events.getNowMillis()), task),
                new SimulatedClock(events),
                context.random().split());
    }

    /** Sets the milliseconds by which a call to a shard starts late. */
    void setCallDelays(ToLongBiFunction<Integer, Request> callDelays) {
        this.callDelays = callDelays;
    }

    /** Delays the tasks, as slow writes in all threads or a pause of the process do. */
    void blockExecutor(long durationMillis) {
        blockedUntilMillis = events.getNowMillis() + durationMillis;
    }

    boolean isAlive() {
        return alive;
    }

    void kill() {
        alive = false;
        client.kill();
    }

    void scheduleTask(long delayMillis, Runnable task) {
        events.scheduleMillis(delayMillis, () -> {
            if (alive) {
                task.run();
            }
        });
    }

    private CompletableFuture<Reply> sendCall(int shard, Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        scheduleTask(alive ? callDelays.applyAsLong(shard, request) : 0, () -> {
            client.core.call(
                    shard,
                    request,
                    Replies.splitReply(
                            reply::complete, failure -> reply.completeExceptionally(Replies.toException(failure))));
            client.core.flush();
        });
        return reply;
    }
}
