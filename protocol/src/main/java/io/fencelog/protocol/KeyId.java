package io.fencelog.protocol;

import io.fencelog.api.Limits;
import io.fencelog.api.RequestId;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.regex.Pattern;

/**
 * The identity of a request with an idempotency key: 115 bits of the SHA-256 digest of its record key and idempotency key,
 * a UUID or ULID in lower case. Its request ID holds the digest in the epoch and the sequence, and the time in the client ID. No
 * client is granted such an epoch.
 *
 * @param timeMillis the time in a UUIDv7 or ULID, or {@link KeyTimes#NO_TIME}
 */
public record KeyId(long timeMillis, long highBits, long lowBits) implements Comparable<KeyId> {
    /** Precedes the ID of every request. */
    public static final KeyId MIN = new KeyId(KeyTimes.NO_TIME, -1, 0);

    /** The client ID in the request ID of a key without a time. */
    public static final String CLIENT_ID = "key";

    private static final String TIME_PREFIX = CLIENT_ID + ".";
    private static final Pattern CLIENT_ID_SYNTAX = Pattern.compile("key(\\.[1-9]\\d{12})?");
    private static final int TIME_DIGITS = 13;
    private static final long FIRST_EPOCH = 800_000_000_000_000_000L;
    private static final int HIGH_BIT_COUNT = 56;
    private static final int LOW_BIT_COUNT = 59;
    private static final long REPLAY_MARKER_BIT = 1L << 62;
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(KeyId::createDigest);
    private static final ThreadLocal<byte[]> SHA_256_OUTPUT = ThreadLocal.withInitial(() -> new byte[32]);
    private static final Comparator<KeyId> ORDER = Comparator.comparingLong(KeyId::timeMillis)
            .thenComparingLong(KeyId::highBits)
            .thenComparingLong(KeyId::lowBits);

    /** Throws {@link IllegalArgumentException} if either key is invalid. */
    public static KeyId of(byte[] recordKey, String idempotencyKey) {
        return ofSpelling(recordKey, IdempotencyKey.normalizeCase(idempotencyKey));
    }

    /** Returns the case-sensitive ID that replicated format 2 gave to {@code idempotencyKey}. */
    static KeyId ofSpelling(byte[] recordKey, String idempotencyKey) {
        Limits.checkRecord(recordKey.length, 0);
        Limits.checkIdempotencyKey(idempotencyKey);
        byte[] text = idempotencyKey.getBytes(StandardCharsets.US_ASCII);
        return ofSpelling(recordKey, 0, recordKey.length, text, 0, text.length);
    }

    /** As {@link #ofSpelling(byte[], String)}, for valid keys inside arrays. */
    static KeyId ofSpelling(
            byte[] keyArray, int keyIndex, int keyLength, byte[] textArray, int textIndex, int textLength) {
        MessageDigest digest = SHA_256.get();
        digest.update((byte) textLength);
        digest.update(textArray, textIndex, textLength);
        digest.update(keyArray, keyIndex, keyLength);
        return ofDigest(KeyTimes.parseTimeMillis(textArray, textIndex, textLength), finishDigest(digest));
    }

    /** The result is valid until this thread's next call. */
    private static byte[] finishDigest(MessageDigest digest) {
        byte[] output = SHA_256_OUTPUT.get();
        try {
            digest.digest(output, 0, output.length);
        } catch (DigestException e) {
            throw new IllegalStateException("SHA-256 does not fit into length=" + output.length, e);
        }
        return output;
    }

    /** Returns the ID under which a shard stores that a session's lost request has an orphan. */
    public static KeyId ofSessionRequest(RequestId id) {
        return ofSessionMarker(id.toString());
    }

    /** Returns the ID under which a shard stores that it may have a replay of a session's request, under any record key. */
    public static KeyId ofSessionReplay(RequestId id) {
        return ofSessionMarker(id + ":replay");
    }

    /** Returns the ID under which a shard stores the fact {@code text} about an operator's correction of an orphan. */
    public static KeyId ofCorrectionMarker(String text) {
        return ofSessionMarker("correction " + text);
    }

    /** No idempotency key has such an ID, since none is empty. */
    private static KeyId ofSessionMarker(String text) {
        MessageDigest digest = SHA_256.get();
        digest.update((byte) 0);
        return ofDigest(KeyTimes.NO_TIME, digest.digest(text.getBytes(StandardCharsets.US_ASCII)));
    }

    private static KeyId ofDigest(long timeMillis, byte[] bits) {
        return new KeyId(
                timeMillis,
                LittleEndian.getLong(bits, 0) >>> (Long.SIZE - HIGH_BIT_COUNT),
                LittleEndian.getLong(bits, Long.BYTES) >>> (Long.SIZE - LOW_BIT_COUNT));
    }

    /** Reverses {@link #toRequestId}. Throws {@link IllegalArgumentException} if no key can have this session. */
    public static KeyId of(SessionId session, long sequence) {
        checkSession(session);
        byte[] clientId = session.clientId().getBytes(StandardCharsets.US_ASCII);
        return new KeyId(parseTimeMillis(clientId, 0, clientId.length), session.epoch() - FIRST_EPOCH, sequence - 1);
    }

    /** Returns the ID in the header of a batch that has passed {@link KeyedBatch#checkIdentity}. */
    public static KeyId of(RecordBatch batch) {
        return new KeyId(getTimeMillis(batch), getHighBits(batch), getLowBits(batch));
    }

    /** This and the next two methods return the components of {@link #of(RecordBatch)} without allocation. */
    public static long getTimeMillis(RecordBatch batch) {
        return parseTimeMillis(batch.getArray(), batch.getClientIdIndex(), batch.getClientIdLength());
    }

    public static long getHighBits(RecordBatch batch) {
        return batch.getEpoch() - FIRST_EPOCH;
    }

    public static long getLowBits(RecordBatch batch) {
        return batch.getFirstSequence() - 1;
    }

    /** Returns this thread's SHA-256 instance. The caller must finish its digest before any other use. */
    public static MessageDigest getThreadDigest() {
        return SHA_256.get();
    }

    public static boolean isKeyEpoch(long epoch) {
        return (epoch - FIRST_EPOCH) >>> HIGH_BIT_COUNT == 0;
    }

    public boolean hasTime() {
        return timeMillis != KeyTimes.NO_TIME;
    }

    public boolean isExpired(long horizonMillis) {
        return KeyTimes.isExpired(timeMillis, horizonMillis);
    }

    /** Returns the ID of the index entry which says that only a replay may settle this key. No request has such an ID. */
    public KeyId toReplayMarker() {
        return new KeyId(timeMillis, highBits | REPLAY_MARKER_BIT, lowBits);
    }

    /** Returns whether the header of {@code batch} has this request ID. */
    boolean isInHeader(RecordBatch batch) {
        int length = hasTime() ? TIME_PREFIX.length() + TIME_DIGITS : CLIENT_ID.length();
        if (batch.getClientIdLength() != length || getHighBits(batch) != highBits || getLowBits(batch) != lowBits) {
            return false;
        }
        long remainder = timeMillis;
        for (int index = length - 1; index >= 0; index--, remainder /= 10) {
            long expected = index < TIME_PREFIX.length() ? TIME_PREFIX.charAt(index) : '0' + remainder % 10;
            if (batch.getArray()[batch.getClientIdIndex() + index] != expected) {
                return false;
            }
        }
        return true;
    }

    public SessionId getSession() {
        return new SessionId(hasTime() ? TIME_PREFIX + timeMillis : CLIENT_ID, FIRST_EPOCH + highBits);
    }

    public long getSequence() {
        return lowBits + 1;
    }

    public RequestId toRequestId(int shard) {
        SessionId session = getSession();
        return new RequestId(session.clientId(), shard, session.epoch(), getSequence());
    }

    /** Also keeps a {@link java.util.HashMap} fast when callers choose keys with equal hash codes. */
    @Override
    public int compareTo(KeyId other) {
        return ORDER.compare(this, other);
    }

    /** Throws {@link IllegalArgumentException} if no key can have {@code session}. */
    public static void checkSession(SessionId session) {
        if (!session.isKeyed() || !CLIENT_ID_SYNTAX.matcher(session.clientId()).matches()) {
            Limits.checkName("clientId", session.clientId());
            throw new IllegalArgumentException("clientId=" + session.clientId() + " and epoch=" + session.epoch()
                    + " do not belong to an idempotency key");
        }
    }

    private static long parseTimeMillis(byte[] array, int clientIdIndex, int clientIdLength) {
        long timeMillis = 0;
        for (int index = TIME_PREFIX.length(); index < clientIdLength; index++) {
            timeMillis = 10 * timeMillis + (array[clientIdIndex + index] - '0');
        }
        return timeMillis;
    }

    /** A native provider may have precedence for TLS. For such short inputs, its JNI calls cost more than the JDK's intrinsic. */
    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256", "SUN");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JVM lacks algorithm=SHA-256", e);
        }
    }
}
