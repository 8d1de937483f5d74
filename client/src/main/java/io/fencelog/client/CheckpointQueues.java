package io.fencelog.client;

import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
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

    private record Change(long offset, long generation, long startMillis, Consumer<Reply> callback) {}

    void addChange(
            ClientCore core, int shard, String consumer, long offset, long generation, Consumer<Reply> callback) {
        Checkpoint checkpoint = new Checkpoint(shard, consumer);
        Deque<Change> queue = queues.computeIfAbsent(checkpoint, unused -> new ArrayDeque<>());
        queue.add(new Change(offset, generation, TimeSource.SYSTEM.getMonotonicMillis(), callback));
        if (queue.size() == 1) {
            startHead(core, checkpoint, queue);
        }
    }

    private static boolean isRaisedBy(Change earlier, Change later) {
        return earlier.offset() != Command.SetCheckpoint.DELETE
                && earlier.offset() <= later.offset()
                && earlier.generation() == later.generation();
    }

    /** Returns the head and the valid raises that follow it, {@code maxCount} at most, so that frequent saves build no backlog. */
    private static List<Change> selectBatch(Deque<Change> queue, int maxCount, Reply.ShardInfo info) {
        List<Change> batch = new ArrayList<>();
        for (Change change : queue) {
            if (!batch.isEmpty()
                    && (batch.size() == maxCount
                            || !isRaisedBy(batch.get(batch.size() - 1), change)
                            || change.generation() != info.generation() // Only the shard can check that offset.
                            || info.findOffsetRefusal("offset", change.offset(), change.generation()) != null)) {
                break;
            }
            batch.add(change);
        }
        return batch;
    }

    /** A refused change does not read again: its own earlier attempt may have preceded the change that made it stale. */
    private void startHead(ClientCore core, Checkpoint checkpoint, Deque<Change> queue) {
        Change head = queue.element();
        // A later call needs a later read, or a change that preceded that call would make it stale.
        int maxCount = queue.size();
        RetentionCall call = new RetentionCall(
                core, checkpoint.shard(), reply -> completeChanges(core, checkpoint, queue, 1, reply));
        call.readAndCheckOffset("offset", head.offset(), head.generation(), head.startMillis(), info -> {
            List<Change> batch = selectBatch(queue, maxCount, info);
            long offset = batch.get(batch.size() - 1).offset();
            core.call(
                    checkpoint.shard(),
                    new Command.SetCheckpoint(
                            checkpoint.consumer(), offset, info.getCheckpointCondition(), head.generation()),
                    reply -> completeChanges(core, checkpoint, queue, batch.size(), reply));
        });
    }

    private void completeChanges(ClientCore core, Checkpoint checkpoint, Deque<Change> queue, int count, Reply reply) {
        for (int index = 0; index < count; index++) {
            queue.remove().callback().accept(reply);
        }
        if (queue.isEmpty()) {
            queues.remove(checkpoint);
        } else {
            startHead(core, checkpoint, queue);
        }
    }
}
