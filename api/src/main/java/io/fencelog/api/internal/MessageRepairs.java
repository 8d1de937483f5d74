package io.fencelog.api.internal;

import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The idempotency keys under which an operator makes up for a message that its source and its destination have both lost. */
public final class MessageRepairs {
    /** Precedes the request ID of that message, and starts the keys of other corrections too. */
    public static final String KEY_PREFIX = "repair:";

    private static final Pattern CORRECTION_KEY = Pattern.compile(KEY_PREFIX + "[0-9]{1,10}:(.+)");

    private MessageRepairs() {}

    /** Returns the rest of {@code idempotencyKey}, if it starts with {@code repair:GENERATION:}. */
    public static Optional<String> findCorrectedKey(String idempotencyKey) {
        Matcher matcher = CORRECTION_KEY.matcher(idempotencyKey);
        return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
    }

    /** Returns the request ID of the message that {@code idempotencyKey} repairs, if it is such a key. */
    public static Optional<RequestId> findMessageId(String idempotencyKey) {
        if (!idempotencyKey.startsWith(KEY_PREFIX + MessageStream.CLIENT_ID + ":")) {
            return Optional.empty();
        }
        try {
            RequestId id = RequestId.parse(idempotencyKey.substring(KEY_PREFIX.length()));
            return MessageStream.of(id).map(stream -> id);
        } catch (IllegalArgumentException otherSyntax) {
            return Optional.empty();
        }
    }
}
