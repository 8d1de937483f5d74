package io.fencelog.protocol;

import java.nio.ByteBuffer;
import java.util.List;

/** Encodes the records of {@link BackupRequest}: an int8 type, then the components as in {@link CommandLayout}. */
public final class BackupLayouts {
    /** The type on the wire is the index in this list. */
    private static final List<Class<?>> TYPES = List.of(
            ChunkRequest.FetchHistory.class,
            ChunkRequest.FetchSnapshot.class,
            BackupRequest.HoldMessages.class,
            BackupRequest.TakeCut.class,
            Chunk.class,
            BackupRequest.Hold.class,
            BackupRequest.DescribeKeys.class,
            ChunkRequest.FetchKeys.class,
            BackupRequest.KeyCount.class,
            BackupRequest.DescribeAbandoned.class,
            ChunkRequest.FetchLostKeys.class,
            ChunkRequest.FetchResults.class,
            ChunkRequest.CompareKeys.class,
            ChunkRequest.FetchTerms.class,
            ChunkRequest.CountKeys.class);

    private static final List<CommandLayout> LAYOUTS =
            TYPES.stream().map(CommandLayout::new).toList();

    private BackupLayouts() {}

    public static byte[] encode(Object value) {
        int type = TYPES.indexOf(value.getClass());
        byte[] body = LAYOUTS.get(type).encode(value);
        return ByteBuffer.allocate(1 + body.length).put((byte) type).put(body).array();
    }

    /** Throws {@link IllegalArgumentException} unless {@code bytes} holds an {@code expectedType}. */
    public static <T> T decode(Class<T> expectedType, byte[] bytes) {
        int type = bytes.length == 0 ? -1 : bytes[0];
        if (type < 0 || type >= TYPES.size() || !expectedType.isAssignableFrom(TYPES.get(type))) {
            throw new IllegalArgumentException("type=" + type + " is not a " + expectedType.getSimpleName());
        }
        return expectedType.cast(LAYOUTS.get(type).decode(bytes, 1, bytes.length - 1));
    }
}
