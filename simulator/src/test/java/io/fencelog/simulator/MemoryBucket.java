package io.fencelog.simulator;

import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.ObjectWriter;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bucket with the guarantees of S3 and no others: no locks, and requests that take effect although they fail. */
final class MemoryBucket {
    /** A small page lets other requests run within a listing. */
    static final int PAGE_SIZE = 16;

    private static final int LATE_MILLIS = 700;

    final NavigableMap<String, byte[]> objects = new TreeMap<>();

    private final EventQueue events;

    enum Operation {
        LIST,
        READ,
        WRITE,
        DELETE
    }

    enum Outcome {
        SUCCESS,
        REFUSED,
        /** The request takes effect, and its caller gets an error. */
        REPLY_LOST,
        /** The request takes effect, and its caller gets the reply to a retry. */
        REPEATED,
        /** The caller gets an error, and the request takes effect later. */
        LATE
    }

    /** Decides each request of one process. Outside of an event, it may let the simulation run first. */
    @FunctionalInterface
    interface Faults {
        Faults NONE = (operation, name) -> Outcome.SUCCESS;

        Outcome decideOutcome(Operation operation, String name);
    }

    MemoryBucket(EventQueue events) {
        this.events = events;
    }

    ObjectStore connect(Faults faults) {
        return new Connection(faults);
    }

    List<String> listNames(String prefix) {
        return objects.tailMap(prefix).keySet().stream()
                .takeWhile(name -> name.startsWith(prefix))
                .toList();
    }

    private final class Connection implements ObjectStore {
        private final Faults faults;

        Connection(Faults faults) {
            this.faults = faults;
        }

        private <T> T send(Operation operation, String name, Supplier<T> request) throws IOException {
            Outcome outcome = faults.decideOutcome(operation, name);
            if (outcome == Outcome.REPLY_LOST || outcome == Outcome.REPEATED) {
                var unused = request.get();
            } else if (outcome == Outcome.LATE) {
                events.scheduleMillis(LATE_MILLIS, () -> {
                    var unused = request.get();
                });
            }
            if (outcome == Outcome.SUCCESS || outcome == Outcome.REPEATED) {
                return request.get();
            }
            throw new IOException(operation + " of name=" + name + " had outcome=" + outcome);
        }

        @Override
        public void visitNames(List<String> prefixes, Consumer<String> visitor) throws IOException {
            for (String prefix : prefixes) {
                List<String> page = List.of();
                do {
                    String after = page.isEmpty() ? prefix : page.get(PAGE_SIZE - 1);
                    page = send(
                            Operation.LIST,
                            prefix,
                            () -> objects.tailMap(after, false).keySet().stream()
                                    .takeWhile(name -> name.startsWith(prefix))
                                    .limit(PAGE_SIZE)
                                    .toList());
                    page.forEach(visitor);
                } while (page.size() == PAGE_SIZE);
            }
        }

        @Override
        public @Nullable Range readRange(String name, long position, int maxBytes) throws IOException {
            byte[] bytes = send(Operation.READ, name, () -> objects.get(name));
            return bytes == null
                    ? null
                    : new Range(
                            Arrays.copyOfRange(
                                    bytes, (int) position, (int) Math.min(bytes.length, position + maxBytes)),
                            bytes.length);
        }

        @Override
        public ObjectWriter startObject(String label) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            return new ObjectWriter() {
                @Override
                public void appendBytes(ByteBuffer bytes) {
                    byte[] copy = new byte[bytes.remaining()];
                    bytes.get(copy);
                    output.writeBytes(copy);
                }

                @Override
                public void publish(String name) throws IOException {
                    var unused = send(Operation.WRITE, name, () -> objects.put(name, output.toByteArray()));
                }

                @Override
                public boolean publishIfAbsent(String name) throws IOException {
                    return send(Operation.WRITE, name, () -> objects.putIfAbsent(name, output.toByteArray())) == null;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void deleteObjects(List<String> names) throws IOException {
            for (String name : names) {
                var unused = send(Operation.DELETE, name, () -> objects.remove(name));
            }
        }

        @Override
        public boolean hasLocks() {
            return false;
        }

        @Override
        public Closeable acquireLock(Role role) {
            return () -> {};
        }

        @Override
        public void prepareWrites(boolean isEmpty) {}

        @Override
        public void close() {}

        @Override
        public String toString() {
            return "memory-bucket";
        }
    }
}
