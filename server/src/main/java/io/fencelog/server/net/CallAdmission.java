package io.fencelog.server.net;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.internal.Texts;
import io.fencelog.node.ClientConnection;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.security.AccessPolicy;
import io.fencelog.server.security.Caller;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes and limits the calls of all clients of one node, and logs administrative actions. */
public final class CallAdmission {
    private static final Logger AUDIT_LOG = LoggerFactory.getLogger("io.fencelog.audit");

    private final TimeSource time;
    private final int maxNewSessionsPerSecond;
    private final int maxReadBytes;
    private final Map<String, Integer> newSessionsByIdentity = new HashMap<>();
    private long currentSecond;

    public CallAdmission(ClusterConfig config, TimeSource time) {
        this.time = time;
        maxNewSessionsPerSecond = config.getLimit(Limit.MAX_NEW_SESSIONS_PER_SECOND);
        maxReadBytes = config.getLimit(Limit.MAX_READ_BYTES);
    }

    /** Passes the call to the node, or answers it with a failure. Forwarding happens later, so it needs no check. */
    void submitCall(Caller caller, Message.Call call, ClientConnection connection, NodeInput input) {
        Reply.Failure refusal = findRefusal(caller, call);
        if (refusal != null) {
            connection.send(new Message.CallReply(call.callId(), refusal));
        } else {
            input.onClientMessage(connection, limitReadBytes(call, maxReadBytes));
        }
    }

    static Message.Call limitReadBytes(Message.Call call, int maxBytes) {
        if (call.request() instanceof Request.Read read && read.maxBytes() > maxBytes) {
            Request limitedRead = new Request.Read(read.fromOffset(), read.maxRecords(), maxBytes, read.waitMillis());
            return new Message.Call(call.callId(), call.shard(), limitedRead);
        }
        return call;
    }

    static Reply.Failure createOverloadFailure(String subject, Limit limit, int value) {
        return new Reply.Failure(ErrorCode.OVERLOADED, subject + " reached limits." + limit.getKey() + "=" + value);
    }

    private Reply.@Nullable Failure findRefusal(Caller caller, Message.Call call) {
        String denial;
        String action;
        try {
            denial = AccessPolicy.findDenial(caller, call.request());
            action = AccessPolicy.describeAdministrativeAction(caller, call.request());
        } catch (IllegalArgumentException e) {
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
        }
        if (action != null) {
            AUDIT_LOG.info(
                    "administrative action {}: identity={} role={} shard={} {}",
                    denial == null ? "authorized" : "denied",
                    caller.identity(),
                    caller.role(),
                    call.shard(),
                    Texts.replaceControlCharacters(action));
        }
        if (denial != null) {
            return new Reply.Failure(ErrorCode.FORBIDDEN, denial);
        }
        if (call.request() instanceof Command.GrantEpoch && countNewSession(caller) > maxNewSessionsPerSecond) {
            return createOverloadFailure(
                    "identity=" + caller.identity(), Limit.MAX_NEW_SESSIONS_PER_SECOND, maxNewSessionsPerSecond);
        }
        return null;
    }

    private int countNewSession(Caller caller) {
        long second = time.getMonotonicMillis() / 1000;
        if (second != currentSecond) {
            currentSecond = second;
            newSessionsByIdentity.clear();
        }
        return newSessionsByIdentity.merge(caller.identity(), 1, Integer::sum);
    }
}
