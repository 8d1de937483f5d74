package io.fencelog.client;

import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs the changes of each checkpoint one at a time, in the order of their calls, because concurrent ones would make each
 * other stale. It belongs to the I/O thread.
 */
final class CheckpointQueues {
    /** The head of each queue is running. */
    private final Map<Checkpoint, Deque<Change>> queues = new HashMap<>();

    private record Checkpoint(int shard, String consumer) {}

    private record Change(long offset, long generation, List<Consumer<Reply>> callbacks) {}

    /** A save replaces a waiting one with a lower offset, so that frequent saves build no backlog. */
    void addChange(
            ClientCore core, int shard, String consumer, long offset, long generation, Consumer<Reply> callback) {
        Checkpoint checkpoint = new Checkpoint(shard, consumer);
        Deque<Change> queue = queues.computeIfAbsent(checkpoint, unused -> new ArrayDeque<>());
        List<Consumer<Reply>> callbacks = queue.size() > 1 && isRaisedBy(queue.getLast(), offset, generation)
                ? queue.removeLast().callbacks()
                : new ArrayList<>();
        callbacks.add(callback);
        queue.add(new Change(offset, generation, callbacks));
        if (queue.size() == 1) {
            startHead(core, checkpoint, queue);
        }
    }

    private static boolean isRaisedBy(Change earlier, long offset, long generation) {
        return earlier.offset() != Command.SetCheckpoint.DELETE
                && earlier.offset() <= offset
                && earlier.generation() == generation;
    }

    private void startHead(ClientCore core, Checkpoint checkpoint, Deque<Change> queue) {
        RetentionCall call = new RetentionCall(core, checkpoint.shard(), reply -> {
            // During an outage, each waiting change would otherwise add its deadline to those of its predecessors.
            boolean failsAll =
                    reply instanceof Reply.Failure failure && failure.code().isRetriable();
            do {
                queue.remove().callbacks().forEach(callback -> callback.accept(reply));
            } while (failsAll && !queue.isEmpty());
            if (queue.isEmpty()) {
                queues.remove(checkpoint);
            } else {
                startHead(core, checkpoint, queue);
            }
        });
        call.changeCheckpoint(
                checkpoint.consumer(), queue.element().offset(), queue.element().generation());
    }
}
