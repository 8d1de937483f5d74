package io.fencelog.api;

import io.fencelog.api.internal.text.Texts;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Size and syntax limits that every interface enforces. */
public final class Limits {
    public static final int MAX_PAYLOAD_BYTES = 1 << 20;
    public static final int MAX_KEY_BYTES = 1024;
    public static final int MAX_RESULT_BYTES = 1024;
    public static final int MAX_NAME_LENGTH = 64;
    public static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;
    public static final int MAX_PORT = 65_535;

    /** The most that one record may send. Each message counts with its key, its payload and {@link #MESSAGE_OVERHEAD_BYTES}. */
    public static final int MAX_SENT_BYTES_PER_RECORD = 2 << 20;

    public static final int MESSAGE_OVERHEAD_BYTES = 32;

    private static final Pattern HOST =
            Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]{0,252}|[0-9A-Fa-f]{0,4}(:[0-9A-Fa-f.]{0,15}){2,7}");

    /** A key's time is in the years 2020 to 2099. Outside them, a zero-padded counter only has the syntax of a ULID. */
    private static final long MIN_KEY_TIME_MILLIS = 1_577_836_800_000L;

    private static final long END_KEY_TIME_MILLIS = 4_102_444_800_000L;

    private Limits() {}

    /** Returns whether {@code timeMillis} can be the time of an idempotency key. This is part of a request's identity, so it never changes. */
    public static boolean isKeyTime(long timeMillis) {
        return timeMillis >= MIN_KEY_TIME_MILLIS && timeMillis < END_KEY_TIME_MILLIS;
    }

    /** Throws {@link IllegalArgumentException} unless the parameter {@code name} passes {@link #isKeyTime}, or is 0 for no time. */
    public static long checkKeyTime(String name, long timeMillis) {
        if (timeMillis != 0 && !isKeyTime(timeMillis)) {
            throw new IllegalArgumentException(
                    name + "=" + timeMillis + " is not a time in the years 2020 to 2099, in milliseconds since 1970");
        }
        return timeMillis;
    }

    /** Throws {@link IllegalArgumentException} if the key or the payload of a record is too long. */
    public static void checkRecord(int keyLength, int payloadLength) {
        checkRange("key length", keyLength, 0, MAX_KEY_BYTES);
        checkRange("payload length", payloadLength, 0, MAX_PAYLOAD_BYTES);
    }

    /** Throws {@link IllegalArgumentException} unless {@code minimum <= value <= maximum}. */
    public static void checkRange(String field, long value, long minimum, long maximum) {
        if (value < minimum) {
            throw new IllegalArgumentException(field + "=" + value + " is below the minimum of " + minimum);
        }
        if (value > maximum) {
            throw new IllegalArgumentException(field + "=" + value + " exceeds the limit of " + maximum);
        }
    }

    /** Throws {@link IllegalArgumentException} unless {@code port} is a TCP port other than 0. */
    public static void checkPort(String field, int port) {
        checkRange(field, port, 1, MAX_PORT);
    }

    /** Throws {@link IllegalArgumentException} unless {@code host} is a host name or an IP address. */
    public static void checkHost(String host) {
        if (!HOST.matcher(host).matches()) {
            throw new IllegalArgumentException("host=\"%.260s\" is not a host name or an IP address without a port"
                    .formatted(Texts.replaceControlCharacters(host)));
        }
    }

    /** Throws {@link IllegalArgumentException} unless a client ID or consumer name matches {@code [A-Za-z0-9._-]{1,64}}. */
    public static void checkName(String field, String name) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            checkRange(field + " length", name.length(), 1, MAX_NAME_LENGTH);
        }
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            if (!isNameCharacter(character)) {
                throw new IllegalArgumentException("%s=\"%s\" has character U+%04X at index %d; expected [A-Za-z0-9._-]"
                        .formatted(field, Texts.replaceControlCharacters(name), (int) character, index));
            }
        }
    }

    /** As {@link #checkName(String, String)}, for a name inside {@code array}. */
    public static void checkName(String field, byte[] array, int startIndex, int length) {
        boolean isValid = length > 0 && length <= MAX_NAME_LENGTH;
        for (int index = 0; isValid && index < length; index++) {
            isValid = isNameCharacter(Byte.toUnsignedInt(array[startIndex + index]));
        }
        if (!isValid) {
            checkName(field, new String(array, startIndex, length, StandardCharsets.ISO_8859_1));
        }
    }

    private static boolean isNameCharacter(int character) {
        return character <= 'z' && (Character.isLetterOrDigit(character) || "._-".indexOf(character) >= 0);
    }

    /** Returns {@code key}, or throws {@link IllegalArgumentException} unless it is 1 to 255 printable ASCII characters. */
    public static String checkIdempotencyKey(String key) {
        return checkIdempotencyKey("idempotencyKey", key);
    }

    /** As {@link #checkIdempotencyKey(String)}, for a key in another {@code field}. */
    public static String checkIdempotencyKey(String field, String key) {
        if (key.isEmpty() || key.length() > MAX_IDEMPOTENCY_KEY_LENGTH) {
            checkRange(field + " length", key.length(), 1, MAX_IDEMPOTENCY_KEY_LENGTH);
        }
        for (int index = 0; index < key.length(); index++) {
            if (!isKeyCharacter(key.charAt(index))) {
                throw new IllegalArgumentException("%s has character U+%04X at index %d; expected printable ASCII"
                        .formatted(field, (int) key.charAt(index), index));
            }
        }
        return key;
    }

    /** Returns whether an idempotency key may contain {@code character}. */
    public static boolean isKeyCharacter(int character) {
        return character >= ' ' && character <= '~';
    }
}
