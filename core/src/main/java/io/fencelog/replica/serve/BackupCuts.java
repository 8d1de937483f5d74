package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A leader's part in a cut across shards. The backup first holds the messages of every shard, and then reads each shard's
 * index linearizably.
 *
 * <p>Invariant: each delivery or acknowledgement at or before that index entered this leader's log before the hold began.
 * Its cause on the other shard was committed earlier still, so the read of that shard, which starts after all holds, covers it.
 * A hold that expires, or whose term ends, yields no index, so the invariant needs no clock.
 */
public final class BackupCuts implements LeaderTask {
    private static final int MAX_HOLDS = 64;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ProposalQueue proposals;
    private final ReadQueue reads;
    private final Map<Long, Long> expiryMillisByHold = new HashMap<>();

    /** Ends all overlapping holds together, so that no caller can keep the messages out of the log by renewing them. */
    private long releaseDeadlineMillis;

    public BackupCuts(ReplicaCore replica, ReplicaContext context, ProposalQueue proposals, ReadQueue reads) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        this.reads = reads;
    }

    /** The leader chooses the ID, because a delayed duplicate of the request must not renew a hold that has ended. */
    public Reply holdMessages(BackupRequest.HoldMessages request) {
        if (expiryMillisByHold.size() == MAX_HOLDS) {
            return new Reply.Failure(
                    ErrorCode.OVERLOADED, "the shard has reached its limit of " + MAX_HOLDS + " cuts in progress");
        }
        if (expiryMillisByHold.isEmpty()) {
            // The previous holds may have ended in this loop iteration, before their messages were proposed.
            proposals.proposeQueued();
            releaseDeadlineMillis = context.getNowMillis() + BackupRequest.HoldMessages.MAX_HOLD_MILLIS;
        }
        long holdId = context.raft().random().nextLong();
        expiryMillisByHold.put(holdId, Math.min(context.getNowMillis() + request.holdMillis(), releaseDeadlineMillis));
        proposals.setMessagesHeld(true);
        return new Reply.Value(BackupLayouts.encode(new BackupRequest.Hold(holdId)));
    }

    public void takeCut(BackupRequest.TakeCut request, Consumer<Reply> callback) {
        reads.add(new Request.Describe(), reply -> {
            boolean held = expiryMillisByHold.remove(request.holdId()) != null;
            releaseMessages();
            callback.accept(held ? reply : new Reply.Done());
        });
    }

    public boolean isHoldingMessages() {
        return !expiryMillisByHold.isEmpty();
    }

    @Override
    public void tick() {
        if (!expiryMillisByHold.isEmpty()
                && expiryMillisByHold.values().removeIf(expiryMillis -> context.getNowMillis() >= expiryMillis)) {
            releaseMessages();
        }
    }

    private void releaseMessages() {
        if (expiryMillisByHold.isEmpty()) {
            proposals.setMessagesHeld(false);
            if (proposals.requestMessageEntry()) {
                replica.requestFlush();
            }
        }
    }
}
