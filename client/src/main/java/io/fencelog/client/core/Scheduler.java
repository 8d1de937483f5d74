package io.fencelog.client.core;

import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The core's clock and pending work. A flush gives each kind of work one slice of time, so no backlog keeps the thread from
 * its sockets, or one kind from another.
 */
final class Scheduler {
    /** Bounds the flushes that a step skips after a pause of this process. */
    private static final long MAX_OVERRUN_NANOS = 100 * ClientCore.SLICE_NANOS;

    private final TimeSource time;
    private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
    /** The replies to Resolves. Each may run thousands of callbacks, so no other reply waits behind them. */
    private final ArrayDeque<Delivery> verdictDeliveries = new ArrayDeque<>();

    private final ArrayDeque<Task> readyTasks = new ArrayDeque<>();

    /** They send last, so that every call of a flush shares their packets. */
    private final ArrayDeque<SendPacer> duePacers = new ArrayDeque<>();

    /** By due time. No list is empty. */
    private final TreeMap<Long, TaskList<Task>> timers = new TreeMap<>();

    /** The queues with waiting tasks, in round-robin order. */
    private final ArrayDeque<SendQueue> sendQueues = new ArrayDeque<>();

    /** Those that could not send. They wait for {@link #resumeQueues}. */
    private final ArrayDeque<SendQueue> blockedQueues = new ArrayDeque<>();

    /** Replies free the windows, and waiting tasks take them before new ones. Each step returns false if it had no work. */
    private final Step[] steps = {
        new Step(nowMillis -> deliverReply(deliveries), 0),
        new Step(nowMillis -> deliverReply(verdictDeliveries), MAX_OVERRUN_NANOS),
        new Step(this::serveSendQueue, 0),
        new Step(this::fireTimer, MAX_OVERRUN_NANOS),
        new Step(this::runReadyTask, 0)
    };

    private record Delivery(Attempt attempt, Reply reply) {}

    Scheduler(TimeSource time) {
        this.time = time;
    }

    long getNowMillis() {
        return time.getMonotonicMillis();
    }

    void addReply(Attempt attempt, Reply reply) {
        boolean answersResolve = reply instanceof Reply.Verdicts && attempt.queue.callClass == CallClass.FENCE;
        (answersResolve ? verdictDeliveries : deliveries).add(new Delivery(attempt, reply));
    }

    boolean hasUndeliveredVerdicts() {
        return !verdictDeliveries.isEmpty();
    }

    void addReadyTask(Task task) {
        readyTasks.add(task);
    }

    void addDuePacer(SendPacer pacer) {
        duePacers.add(pacer);
    }

    void addSendQueue(SendQueue queue) {
        if (!queue.scheduled) {
            queue.scheduled = true;
            sendQueues.add(queue);
        }
    }

    /** Called after each message, reply and tick, since only those open a window or a route. */
    void resumeQueues() {
        while (!blockedQueues.isEmpty()) {
            sendQueues.add(blockedQueues.remove());
        }
    }

    /** Replaces the timer of {@code task}. Equal times fire in the order in which they were set. */
    void setTimer(Task task, long dueMillis) {
        if (task.timerEntry != null) {
            task.timerEntry.remove();
            if (task.timerEntry.getList().peekFirst() == null) {
                timers.remove(task.timerMillis);
            }
        }
        task.timerMillis = dueMillis;
        task.timerEntry = dueMillis == Task.NO_TIMER
                ? null
                : timers.computeIfAbsent(dueMillis, unused -> new TaskList<>()).add(task, false);
    }

    /** Returns the due time of the first timer, or {@link Task#NO_TIMER}. */
    long getNextTimerMillis() {
        return timers.isEmpty() ? Task.NO_TIMER : timers.firstKey();
    }

    void runAtFlush(Runnable action) {
        runAt(Long.MIN_VALUE, action);
    }

    void runAt(long dueMillis, Runnable action) {
        new Task(this) {
            @Override
            void advance(long nowMillis) {
                if (awaitTime(dueMillis, nowMillis)) {
                    action.run();
                }
            }
        }.schedule();
    }

    /** Returns whether work remains that needs no further input. */
    boolean flush() {
        boolean unfinished = false;
        long nowNanos = time.getMonotonicNanos();
        for (Step step : steps) {
            long endNanos = nowNanos + ClientCore.SLICE_NANOS - step.overrunNanos;
            while (nowNanos < endNanos && step.action.test(nowNanos / 1_000_000)) {
                nowNanos = time.getMonotonicNanos();
            }
            step.overrunNanos = Math.max(0, Math.min(nowNanos - endNanos, step.maxOverrunNanos));
            unfinished |= nowNanos >= endNanos;
        }
        while (!duePacers.isEmpty()) {
            duePacers.remove().sendHeldCalls();
        }
        return unfinished || !readyTasks.isEmpty() || !deliveries.isEmpty();
    }

    private boolean deliverReply(ArrayDeque<Delivery> queue) {
        Delivery delivery = queue.poll();
        if (delivery != null) {
            delivery.attempt().onReply(delivery.reply());
            resumeQueues();
        }
        return delivery != null;
    }

    private boolean serveSendQueue(long nowMillis) {
        SendQueue queue = sendQueues.poll();
        if (queue == null) {
            return false;
        }
        if (!queue.needsTurn()) {
            queue.scheduled = false;
        } else {
            (queue.runTurn(nowMillis) ? sendQueues : blockedQueues).add(queue);
        }
        return true;
    }

    private boolean fireTimer(long nowMillis) {
        boolean due = !timers.isEmpty() && timers.firstKey() <= nowMillis;
        if (due) {
            Objects.requireNonNull(timers.firstEntry().getValue().peekFirst()).run(nowMillis);
        }
        return due;
    }

    private boolean runReadyTask(long nowMillis) {
        Task task = readyTasks.poll();
        if (task != null) {
            task.scheduled = false;
            task.run(nowMillis);
        }
        return task != null;
    }

    /** One kind of work. The time by which it exceeds its slice is deducted from the next ones, up to a limit. */
    private static final class Step {
        final LongPredicate action;
        final long maxOverrunNanos;
        long overrunNanos;

        Step(LongPredicate action, long maxOverrunNanos) {
            this.action = action;
            this.maxOverrunNanos = maxOverrunNanos;
        }
    }
}
