package io.fencelog.storage.objects;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A flat set of immutable objects. An object appears whole or not at all, and every later read and listing sees it. A write or
 * deletion that throws may have taken effect, or take effect later. {@code toString} names the location.
 */
public interface ObjectStore extends Closeable {
    /** Some bytes of an object whose size is {@code objectBytes}. */
    record Range(byte[] bytes, long objectBytes) {}

    /** Jobs that may run beside each other. */
    enum Role {
        WRITER,
        PRUNER
    }

    /**
     * Visits the names that start with one of {@code prefixes}. A listing is not atomic: it may or may not include an object
     * that is created or deleted while it runs.
     */
    void visitNames(List<String> prefixes, Consumer<String> visitor) throws IOException;

    default List<String> listNames(List<String> prefixes) throws IOException {
        List<String> names = new ArrayList<>();
        visitNames(prefixes, names::add);
        return names;
    }

    /** Reads from {@code position} up to {@code maxBytes} or the end. Returns null if the object is missing. */
    @Nullable
    Range readRange(String name, long position, int maxBytes) throws IOException;

    /** Starts an object whose name is not known yet. {@code label} has lowercase letters, and differs between the roles. */
    ObjectWriter startObject(String label) throws IOException;

    /** Ignores missing objects. */
    void deleteObjects(List<String> names) throws IOException;

    /** Returns whether {@link #acquireLock} excludes anything. Otherwise only {@link ObjectWriter#publishIfAbsent} orders the writers. */
    boolean hasLocks();

    /** Excludes other processes with {@code role} until the result is closed, if the store {@link #hasLocks}. */
    Closeable acquireLock(Role role) throws IOException;

    /** Precedes the first write of a {@link Role#WRITER}, which holds its lock. {@code isEmpty} is true for a store without objects. */
    void prepareWrites(boolean isEmpty) throws IOException;
}
