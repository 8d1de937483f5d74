package io.fencelog.protocol;

import java.util.UUID;

/** The time in an idempotency key. It is part of a request's identity, so these rules never change. */
public final class KeyTimes {
    public static final long NO_TIME = 0;

    // The years 2020 to 2099. Outside them, a key such as a zero-padded counter only has the syntax of a ULID.
    private static final long MIN_TIME_MILLIS = 1_577_836_800_000L;
    private static final long END_TIME_MILLIS = 4_102_444_800_000L;

    private static final String UUID_TEMPLATE = "tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx";
    private static final String ULID_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final int ULID_LENGTH = 26;
    private static final int ULID_TIME_LENGTH = 10;

    private KeyTimes() {}

    /** Returns the time of a UUIDv7 with hyphens or of a ULID, in either letter case, and otherwise {@link #NO_TIME}. */
    public static long parseTimeMillis(String key) {
        long timeMillis = NO_TIME;
        if (key.length() == UUID_TEMPLATE.length()) {
            timeMillis = parseUuid(key);
        } else if (key.length() == ULID_LENGTH) {
            timeMillis = parseUlid(key);
        }
        return timeMillis >= MIN_TIME_MILLIS && timeMillis < END_TIME_MILLIS ? timeMillis : NO_TIME;
    }

    /** Throws {@link IllegalArgumentException} unless the parameter {@code name} is {@link #NO_TIME} or a plausible time. */
    public static long checkTimeMillis(String name, long timeMillis) {
        if (timeMillis != NO_TIME && (timeMillis < MIN_TIME_MILLIS || timeMillis >= END_TIME_MILLIS)) {
            throw new IllegalArgumentException(
                    name + "=" + timeMillis + " is not a time in the years 2020 to 2099, in milliseconds since 1970");
        }
        return timeMillis;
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

    private static long parseUuid(String key) {
        long timeMillis = 0;
        for (int index = 0; index < key.length(); index++) {
            char expected = UUID_TEMPLATE.charAt(index);
            int digit = Character.digit(key.charAt(index), 16);
            boolean matches = switch (expected) {
                case 't', 'x' -> digit >= 0;
                case 'v' -> digit >> 2 == 2;
                default -> key.charAt(index) == expected;
            };
            if (!matches) {
                return NO_TIME;
            }
            timeMillis = expected == 't' ? 16 * timeMillis + digit : timeMillis;
        }
        return timeMillis;
    }

    private static long parseUlid(String key) {
        long timeMillis = 0;
        for (int index = 0; index < key.length(); index++) {
            int digit = ULID_DIGITS.indexOf(Character.toUpperCase(key.charAt(index)));
            if (digit < 0) {
                return NO_TIME;
            }
            timeMillis = index < ULID_TIME_LENGTH ? 32 * timeMillis + digit : timeMillis;
        }
        return timeMillis;
    }
}
