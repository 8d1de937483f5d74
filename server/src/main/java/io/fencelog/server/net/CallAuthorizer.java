package io.fencelog.server.net;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.node.call.ClientConnection;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.fencelog.server.security.AccessPolicy;
import io.fencelog.server.security.AuditLog;
import io.fencelog.server.security.Caller;
import io.fencelog.server.security.CallerRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks the rights and the quota of each caller, and records administrative actions. */
public final class CallAuthorizer {
    /** Calls that wait for the audit log count against no other limit of the node. */
    private static final int MAX_AUDITED_BYTES = 8 << 20;

    private final AuditLog auditLog;
    private final NodeLoop loop;
    private final Predicate<Caller> mayBeRevoked;

    private final TimeSource time;
    private final HoldQuota holdQuota;
    private final int maxNewSessionsPerSecond;
    private final Map<String, Integer> newSessionsByIdentity = new HashMap<>();
    private long currentSecond;
    private long auditedBytes;
    private volatile ChangeCheck changeCheck =
            change -> new Reply.Failure(ErrorCode.UNAVAILABLE, "the node is starting");

    private volatile Supplier<List<NodeInfo>> nodeSource = List::of;

    /** Decides whether a change suits the current state of the nodes. */
    public interface ChangeCheck {
        Reply.@Nullable Failure findRefusal(MetadataChange change);
    }

    public CallAuthorizer(
            ClusterConfig config, TimeSource time, AuditLog auditLog, NodeLoop loop, Predicate<Caller> mayBeRevoked) {
        this.mayBeRevoked = mayBeRevoked;
        this.auditLog = auditLog;
        this.loop = loop;
        this.time = time;
        holdQuota = new HoldQuota(time, config.shards());
        maxNewSessionsPerSecond = config.getLimit(Limit.MAX_NEW_SESSIONS_PER_SECOND);
    }

    /** Called from any thread. */
    public void setChangeCheck(ChangeCheck check) {
        changeCheck = check;
    }

    /** Sets where the cluster's current nodes are read. Called from any thread. */
    public void setNodeSource(Supplier<List<NodeInfo>> source) {
        nodeSource = source;
    }

    /** Passes the call to {@code target}, or answers it with a failure. The node repeats only {@link #findRevocation}. */
    void authorizeCall(Caller caller, Message.Call call, ClientConnection connection, Consumer<Message.Call> target) {
        Reply.Failure refusal;
        String action = null;
        try {
            action = AccessPolicy.describeAdministrativeAction(caller, call.request());
            refusal = findRefusal(caller, call.shard(), call.request());
        } catch (IllegalArgumentException e) {
            refusal = new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
        }
        if (refusal != null) {
            if (action != null) {
                AuditLog.logDenial(caller, call.shard(), action);
            }
            connection.send(new Message.CallReply(call.callId(), refusal));
        } else if (action == null) {
            target.accept(call);
        } else if (auditedBytes >= MAX_AUDITED_BYTES && call.request().getPayloadBytes() > CallClass.CALL_BYTES) {
            connection.send(new Message.CallReply(
                    call.callId(),
                    new Reply.Failure(
                            ErrorCode.OVERLOADED,
                            "calls of " + auditedBytes + " bytes are waiting for the audit log")));
        } else {
            int payloadBytes = call.request().getPayloadBytes();
            auditedBytes += payloadBytes;
            auditLog.recordAction(caller, call.shard(), action)
                    .whenComplete((recorded, failure) -> loop.executeGuarded(() -> {
                        auditedBytes -= payloadBytes;
                        if (failure == null) {
                            target.accept(call);
                        } else {
                            connection.send(new Message.CallReply(
                                    call.callId(),
                                    new Reply.Failure(
                                            ErrorCode.UNAVAILABLE, "cannot write the audit log: " + failure)));
                        }
                    }));
        }
    }

    static Reply.Failure createOverloadFailure(String subject, Limit limit, int value) {
        return new Reply.Failure(ErrorCode.OVERLOADED, subject + " reached limits." + limit.getKey() + "=" + value);
    }

    /** The connection's own check does not cover a call that was queued while the revocation arrived. */
    Reply.@Nullable Failure findRevocation(Caller caller) {
        return mayBeRevoked.test(caller)
                ? new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "this node has yet to learn the revoked certificates from its peers, or the caller's is among them")
                : null;
    }

    private Reply.@Nullable Failure findRefusal(Caller caller, int shard, Request request) {
        Reply.Failure revocation = findRevocation(caller);
        if (revocation != null) {
            return revocation;
        }
        String denial = AccessPolicy.findDenial(caller, request);
        if (denial != null) {
            return new Reply.Failure(ErrorCode.FORBIDDEN, denial);
        }
        if (request instanceof Command.Administer administer) {
            MetadataChange change = MetadataChange.decode(administer.change());
            checkNewNodes(change);
            return changeCheck.findRefusal(change);
        }
        if (request instanceof BackupRequest.HoldMessages hold && caller.role() == CallerRole.CONSUMER) {
            return holdQuota.chargeHold(caller.identity(), shard, hold);
        }
        if (request instanceof Command.GrantEpoch && countNewSession(caller) > maxNewSessionsPerSecond) {
            return createOverloadFailure(
                    "identity=" + caller.identity(), Limit.MAX_NEW_SESSIONS_PER_SECOND, maxNewSessionsPerSecond);
        }
        return null;
    }

    /** The metadata's own rules accept any text, and must stay as they are for the entries that it has logged. */
    private void checkNewNodes(MetadataChange change) {
        if (change instanceof MetadataChange.MoveNode move) {
            Limits.checkHost(move.node().host());
        } else if (change instanceof MetadataChange.NodeSetChange nodeChange) {
            nodeChange.checkAddedNodes(nodeSource.get());
        }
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
