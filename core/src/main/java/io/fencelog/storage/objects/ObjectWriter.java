package io.fencelog.storage.objects;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes one object sequentially. One thread at a time may use it. Closing it discards an object that is not published. */
public interface ObjectWriter extends Closeable {
    void appendBytes(ByteBuffer bytes) throws IOException;

    /** Returns once the object is durable. It replaces any object with that name. */
    void publish(String name) throws IOException;

    /** As {@link #publish}, but returns false if the name exists. The existing object may be this one, after a lost reply. */
    boolean publishIfAbsent(String name) throws IOException;
}
