package io.fencelog.protocol;

import org.jspecify.annotations.Nullable;

/**
 * An idempotency key with the syntax of a ULID, but without a time in the years 2004 to 2109. It may be a value of a base-62
 * counter, whose other spellings are other requests. They all have one {@link KeyId}, so only one of them can commit.
 */
public record LookalikeKey(String text) {
    private static final int ULID_LENGTH = 26;

    /** Returns null for any other key. */
    public static @Nullable LookalikeKey parseKey(@Nullable String text) {
        if (text == null || text.length() != ULID_LENGTH) {
            return null;
        }
        boolean hasPlausibleTime = text.charAt(0) == '0' && text.charAt(1) >= '1' && text.charAt(1) <= '3';
        return !hasPlausibleTime && IdempotencyKey.isUuidOrUlid(text) ? new LookalikeKey(text) : null;
    }

    /** Like {@link #parseKey}, for the current record of {@code batch}. It decodes no key of another length. */
    public static @Nullable LookalikeKey findInRecord(RecordBatch batch) {
        return KeyId.isKeyEpoch(batch.getEpoch()) && KeyedBatch.getIdempotencyKeyLength(batch) == ULID_LENGTH
                ? parseKey(KeyedBatch.findIdempotencyKey(batch))
                : null;
    }

    /** Returns one bit for each character, which is set for an upper-case letter. Key entries store it, so it never changes. */
    public int computeUpperCaseMask() {
        int mask = 0;
        for (int index = 0; index < ULID_LENGTH; index++) {
            mask = (mask << 1) | (Character.isUpperCase(text.charAt(index)) ? 1 : 0);
        }
        return mask;
    }
}
