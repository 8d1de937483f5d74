package io.fencelog.api;

import io.fencelog.api.internal.text.Texts;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Identifies one request forever. Its text form is {@code CLIENT:SHARD:EPOCH:SEQUENCE}. */
public record RequestId(String clientId, int shard, long epoch, long sequence) {
    /** The highest epoch or sequence. It leaves room for arithmetic on ranges without overflow. */
    public static final long MAX_NUMBER = 999_999_999_999_999_999L;

    /** The longest output of {@link RecordView#encodeRequestId}. */
    public static final int MAX_ENCODED_BYTES = 2 * Long.BYTES + Limits.MAX_NAME_LENGTH;

    private static final Pattern SYNTAX = Pattern.compile("([^:]*):(\\d{1,9}):(\\d{1,18}):(\\d{1,18})");

    public RequestId {
        Limits.checkName("clientId", clientId);
        Limits.checkRange("shard", shard, 0, Integer.MAX_VALUE);
        Limits.checkRange("epoch", epoch, 1, MAX_NUMBER);
        Limits.checkRange("sequence", sequence, 1, MAX_NUMBER);
    }

    /** Parses the text form, or throws {@link IllegalArgumentException} with the cause. */
    public static RequestId parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            String printable = Texts.replaceControlCharacters("%.120s".formatted(text));
            throw new IllegalArgumentException("requestId=\"" + printable
                    + "\" is not CLIENT:SHARD:EPOCH:SEQUENCE with decimal numbers of at most 9, 18 and 18 digits");
        }
        return new RequestId(
                matcher.group(1),
                Integer.parseInt(matcher.group(2)),
                Long.parseLong(matcher.group(3)),
                Long.parseLong(matcher.group(4)));
    }

    /** Decodes {@code int64 epoch, int64 sequence, clientId} (little-endian) from {@code startIndex} to the end of {@code bytes}. */
    public static RequestId decode(int shard, byte[] bytes, int startIndex) {
        ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(startIndex);
        long epoch = input.getLong();
        long sequence = input.getLong();
        return new RequestId(StandardCharsets.US_ASCII.decode(input).toString(), shard, epoch, sequence);
    }

    @Override
    public String toString() {
        return clientId + ":" + shard + ":" + epoch + ":" + sequence;
    }
}
