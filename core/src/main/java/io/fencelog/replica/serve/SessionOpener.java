package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Sharding;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.core.ReplicaHost;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Opens sessions that a shard has not seen, after checking the grant on the client's home shard. */
public final class SessionOpener implements LeaderTask {
    private final int shard;
    private final ReplicaHost host;
    private final ProposalQueue proposals;
    private final Runnable flushRequester;
    private final Map<SessionId, List<Consumer<Reply>>> waiters = new LinkedHashMap<>();

    public SessionOpener(int shard, ReplicaHost host, ProposalQueue proposals, Runnable flushRequester) {
        this.shard = shard;
        this.host = host;
        this.proposals = proposals;
        this.flushRequester = flushRequester;
    }

    /** Passes the reply of the session's Open command to {@code callback}. Callbacks run in the order of the calls. */
    void open(SessionId session, Consumer<Reply> callback) {
        List<Consumer<Reply>> callbacks = waiters.computeIfAbsent(session, unused -> new ArrayList<>());
        callbacks.add(callback);
        if (callbacks.size() == 1) {
            checkGrant(session, callbacks);
        }
    }

    @Override
    public void failAll(Reply.Failure failure) {
        List.copyOf(waiters.keySet()).forEach(session -> complete(session, failure));
    }

    private void checkGrant(SessionId session, List<Consumer<Reply>> callbacks) {
        int checkedCount = callbacks.size();
        host.fetchGrantedEpoch(
                shard, session.clientId(), reply -> onGrantedEpoch(session, callbacks, checkedCount, reply));
    }

    /** Only the first {@code checkedCount} callbacks preceded the read. The epoch may have been granted before the others. */
    private void refuseCheckedCalls(
            SessionId session, List<Consumer<Reply>> callbacks, int checkedCount, Reply.Failure refusal) {
        List<Consumer<Reply>> unchecked = new ArrayList<>(callbacks.subList(checkedCount, callbacks.size()));
        if (unchecked.isEmpty()) {
            waiters.remove(session);
        } else {
            waiters.put(session, unchecked);
        }
        callbacks.subList(0, checkedCount).forEach(callback -> callback.accept(refusal));
        if (!unchecked.isEmpty()) {
            checkGrant(session, unchecked);
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each check has its own list.
    private void onGrantedEpoch(SessionId session, List<Consumer<Reply>> callbacks, int checkedCount, Reply reply) {
        if (waiters.get(session) != callbacks) {
            return;
        }
        if (reply instanceof Reply.Failure failure && failure.code().isRetriable()) {
            // Without these details, a client would take the home shard's outage for one of this shard, and send it
            // only probes.
            complete(session, new Reply.Failure(failure.code(), failure.message(), new FailureDetails.ClosedShard()));
        } else if (!(reply instanceof Reply.Epoch granted)) {
            complete(session, reply);
        } else if (granted.epoch() < session.epoch() && !mayHaveLostGrant(session)) {
            refuseCheckedCalls(
                    session,
                    callbacks,
                    checkedCount,
                    new Reply.Failure(
                            ErrorCode.UNKNOWN_EPOCH,
                            "epoch=%d was never granted to clientId=%s, whose last epoch is %d"
                                    .formatted(session.epoch(), session.clientId(), granted.epoch())));
        } else {
            proposals.add(new Command.Open(session), opened -> complete(session, opened));
            flushRequester.run();
        }
    }

    /** Such an epoch is never granted again, so opening it fences no later process. */
    private boolean mayHaveLostGrant(SessionId session) {
        ClusterMetadata metadata = host.getMetadata();
        return Generation.of(session.epoch())
                < metadata.getLostGeneration(Sharding.getHomeShard(session.clientId(), metadata.shardCount()));
    }

    private void complete(SessionId session, Reply reply) {
        List<Consumer<Reply>> callbacks = waiters.remove(session);
        if (callbacks != null) {
            callbacks.forEach(callback -> callback.accept(reply));
        }
    }
}
