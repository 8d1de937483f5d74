package io.fencelog.protocol;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;

/** A session within one shard. */
public record SessionId(String clientId, long epoch) {
    public static SessionId of(RequestId id) {
        return new SessionId(id.clientId(), id.epoch());
    }

    public static SessionId of(MessageStream stream) {
        return new SessionId(MessageStream.CLIENT_ID, stream.getEpoch());
    }

    /** Returns whether this names the messages from another shard instead of a client's requests. */
    public boolean isMessageStream() {
        return MessageStream.isStreamEpoch(epoch);
    }

    /** Returns whether this is part of a {@link KeyId} instead of a client's session. */
    public boolean isKeyed() {
        return KeyId.isKeyEpoch(epoch);
    }

    /** Returns the refusal of a new request after this session has ended. */
    public Reply.Failure createFencedFailure() {
        return new Reply.Failure(
                ErrorCode.FENCED,
                "epoch=%d of clientId=%s was closed, or fenced by a later connection under that client ID"
                        .formatted(epoch, clientId));
    }
}
