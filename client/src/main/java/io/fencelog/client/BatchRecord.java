package io.fencelog.client;

/** One record for {@link FencelogClient#prepareBatch(java.util.List)}. */
public record BatchRecord(byte[] key, byte[] payload) {
    int getByteCount() {
        return key.length + payload.length;
    }
}
