package io.fencelog.client.core;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A circular linked list, which a task leaves in constant time. */
final class TaskList<T extends Task> {
    private final Entry sentinel = new Entry(null);

    @Nullable
    T peekFirst() {
        return sentinel.next.task;
    }

    /** {@code action} must not change this list. */
    void forEach(Consumer<T> action) {
        for (Entry entry = sentinel.next; entry.task != null; entry = entry.next) {
            action.accept(entry.task);
        }
    }

    Entry add(T task, boolean atFront) {
        Entry entry = new Entry(task);
        entry.previous = atFront ? sentinel : sentinel.previous;
        entry.next = entry.previous.next;
        entry.previous.next = entry;
        entry.next.previous = entry;
        return entry;
    }

    final class Entry {
        private final @Nullable T task;
        private Entry previous = this;
        private Entry next = this;

        private Entry(@Nullable T task) {
            this.task = task;
        }

        TaskList<T> getList() {
            return TaskList.this;
        }

        void remove() {
            previous.next = next;
            next.previous = previous;
        }
    }
}
