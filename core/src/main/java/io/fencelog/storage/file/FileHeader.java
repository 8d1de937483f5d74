package io.fencelog.storage.file;

import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The first bytes of every file: the magic {@code FLOG}, int32 format version, int32 CRC32C of the cluster ID. */
public record FileHeader(int clusterChecksum) {
    public static final int BYTES = 12;
    public static final int FORMAT_VERSION = 1;
    public static final int VERSION_FIELD = 4;

    private static final int CLUSTER_FIELD = 8;
    private static final int MAGIC = 0x474F4C46;

    public static FileHeader of(String clusterId) {
        byte[] bytes = clusterId.getBytes(StandardCharsets.UTF_8);
        return new FileHeader(FileBytes.computeChecksum(ByteBuffer.wrap(bytes), 0, bytes.length));
    }

    /** Returns the header of the cluster that the little-endian {@code buffer} names, without checking the rest. */
    public static FileHeader readCluster(ByteBuffer buffer) {
        return new FileHeader(buffer.getInt(CLUSTER_FIELD));
    }

    public byte[] encode() {
        byte[] bytes = new byte[BYTES];
        LittleEndian.wrap(bytes).putInt(MAGIC).putInt(FORMAT_VERSION).putInt(clusterChecksum);
        return bytes;
    }

    /** Returns whether the little-endian {@code buffer} starts with this header. */
    public boolean isPrefixOf(ByteBuffer buffer) {
        return buffer.limit() >= BYTES
                && buffer.getInt(0) == MAGIC
                && buffer.getInt(VERSION_FIELD) == FORMAT_VERSION
                && buffer.getInt(CLUSTER_FIELD) == clusterChecksum;
    }

    public void checkPrefixOf(ByteBuffer buffer) throws DamagedFileException {
        if (!isPrefixOf(buffer)) {
            throw new DamagedFileException(
                    "the header is not that of this cluster and formatVersion=" + FORMAT_VERSION);
        }
    }
}
