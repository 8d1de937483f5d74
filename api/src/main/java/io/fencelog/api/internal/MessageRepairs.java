package io.fencelog.api.internal;

import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import java.util.Optional;

/** The idempotency keys under which an operator makes up for a message that its source and its destination have both lost. */
public final class MessageRepairs {
    /** Precedes the request ID of that message, and starts the keys of other corrections too. */
    public static final String KEY_PREFIX = "repair:";

    private MessageRepairs() {}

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
