package io.fencelog.protocol;

import io.fencelog.api.Limits;
import java.util.UUID;

/** The time in an idempotency key. It is part of a request's identity, so these rules never change. */
public final class KeyTimes {
    public static final long NO_TIME = 0;

    private static final String UUID_TEMPLATE = "tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx";
    private static final int UUID_VERSION_INDEX = UUID_TEMPLATE.indexOf('7');
    private static final String ULID_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final int ULID_LENGTH = 26;
    private static final int ULID_TIME_LENGTH = 10;

    private KeyTimes() {}

    /** Returns the time of a UUIDv7 with hyphens or of a ULID, in either letter case, and otherwise {@link #NO_TIME}. */
    static long parseTimeMillis(byte[] array, int keyIndex, int keyLength) {
        long timeMillis = NO_TIME;
        if (keyLength == UUID_TEMPLATE.length() && array[keyIndex + UUID_VERSION_INDEX] == '7') {
            timeMillis = parseUuid(array, keyIndex);
        } else if (keyLength == ULID_LENGTH) {
            timeMillis = parseUlid(array, keyIndex);
        }
        return Limits.isKeyTime(timeMillis) ? timeMillis : NO_TIME;
    }

    /** Returns the earlier of two times, either of which may be {@link #NO_TIME}. */
    public static long selectEarlierTime(long leftMillis, long rightMillis) {
        return leftMillis == NO_TIME || rightMillis == NO_TIME
                ? Math.max(leftMillis, rightMillis)
                : Math.min(leftMillis, rightMillis);
    }

    /** A key without a time never expires. */
    public static boolean isExpired(long timeMillis, long horizonMillis) {
        return timeMillis != NO_TIME && timeMillis < horizonMillis;
    }

    /** Returns a UUIDv7 (RFC 9562) with the random bits of {@code random}. */
    public static String createOrderedKey(long timeMillis, UUID random) {
        return new UUID(
                        (timeMillis << 16) | 0x7000 | (random.getMostSignificantBits() & 0xFFF),
                        Long.MIN_VALUE | (random.getLeastSignificantBits() & (-1L >>> 2)))
                .toString();
    }

    private static long parseUuid(byte[] array, int keyIndex) {
        long timeMillis = 0;
        for (int index = 0; index < UUID_TEMPLATE.length(); index++) {
            char expected = UUID_TEMPLATE.charAt(index);
            int digit = Character.digit(array[keyIndex + index], 16);
            boolean matches = switch (expected) {
                case 't', 'x' -> digit >= 0;
                case 'v' -> digit >> 2 == 2;
                default -> array[keyIndex + index] == expected;
            };
            if (!matches) {
                return NO_TIME;
            }
            timeMillis = expected == 't' ? 16 * timeMillis + digit : timeMillis;
        }
        return timeMillis;
    }

    private static long parseUlid(byte[] array, int keyIndex) {
        long timeMillis = 0;
        for (int index = 0; index < ULID_LENGTH; index++) {
            int digit = ULID_DIGITS.indexOf(Character.toUpperCase(array[keyIndex + index]));
            if (digit < 0) {
                return NO_TIME;
            }
            timeMillis = index < ULID_TIME_LENGTH ? 32 * timeMillis + digit : timeMillis;
        }
        return timeMillis;
    }
}
