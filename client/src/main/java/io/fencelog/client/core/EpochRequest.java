package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a client ID's epoch, and takes the next one on that condition. A repeated grant keeps its condition, because an earlier
 * attempt may have been applied, and a later process may have connected since.
 */
final class EpochRequest {
    private static final int NONCE_BYTES = 16;

    private final ClientContext context;
    private final int homeShard;
    private final String clientId;
    private final boolean isExclusive;
    private final Consumer<SessionId> onGranted;
    private final Consumer<Reply.Failure> onFailure;
    private @Nullable RetriedCall grantCall;

    /** Without {@code isExclusive}, a higher epoch that another process has taken meanwhile is passed to {@code onGranted} too. */
    EpochRequest(
            ClientContext context,
            int homeShard,
            String clientId,
            boolean isExclusive,
            Consumer<SessionId> onGranted,
            Consumer<Reply.Failure> onFailure) {
        this.context = context;
        this.homeShard = homeShard;
        this.clientId = clientId;
        this.isExclusive = isExclusive;
        this.onGranted = onGranted;
        this.onFailure = onFailure;
    }

    void start() {
        sendRequest(new Request.GetEpoch(clientId), current -> requestGrant(current.epoch()));
    }

    private void requestGrant(long expectedEpoch) {
        byte[] nonce = new byte[NONCE_BYTES];
        context.random().nextBytes(nonce);
        grantCall = sendRequest(
                new Command.GrantEpoch(clientId, expectedEpoch, HexFormat.of().formatHex(nonce)),
                reply -> onGrantReply(expectedEpoch, reply));
    }

    private void onGrantReply(long expectedEpoch, Reply.Epoch reply) {
        // A lower epoch means that the home shard has lost history since the read.
        boolean isSuperseded = reply.epoch() > expectedEpoch;
        if (reply.granted() || (isSuperseded && !isExclusive)) {
            onGranted.accept(new SessionId(clientId, reply.epoch()));
        } else if (isSuperseded && Objects.requireNonNull(grantCall).getAttemptCount() > 1) {
            onFailure.accept(new Reply.Failure(
                    ErrorCode.FENCED,
                    "another process took epoch=%d of clientId=%s while this one was connecting"
                            .formatted(reply.epoch(), clientId)));
        } else {
            requestGrant(reply.epoch());
        }
    }

    private RetriedCall sendRequest(Request request, Consumer<Reply.Epoch> callback) {
        return context.startCall(
                homeShard,
                request,
                context.getNowMillis(),
                Replies.splitReply(reply -> callback.accept((Reply.Epoch) reply), onFailure));
    }
}
