package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MessageRepairs;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.ProposalQueue;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Admits an append with a key of {@link MessageRepairs} only while its message is a lost orphan, and only on that message's
 * destination. A recovery that brings the orphan back then discards its repair too. The destination must also have left the
 * orphan's stream, so that a source that regains the message disputes it, and does not deliver it. It logs the repair, so that a source
 * that loses its record of the orphan finds it again.
 */
final class RepairCheck {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ProposalQueue proposals;
    private final long term;

    RepairCheck(ReplicaCore replica, ReplicaContext context, ProposalQueue proposals) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        term = replica.getTerm();
    }

    /** Answers with {@link Reply.Done} if the repair of {@code messageId} may commit. */
    void checkRepair(RequestId messageId, Consumer<Reply> callback) {
        if (messageId.shard() == replica.getShard()) {
            checkOrphanIsLost(messageId, callback);
        } else {
            callback.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "the key repairs a message to shard=%d, so send it to that shard; on a ledger, as a deposit to the payee"
                            .formatted(messageId.shard())));
        }
    }

    /** Answers with {@link Reply.Done} unless a correction that sends to {@code destinations} may replace a lost orphan there. */
    void checkCorrection(Iterator<Integer> destinations, Consumer<Reply> callback) {
        if (!destinations.hasNext()) {
            callback.accept(new Reply.Done());
            return;
        }
        int shard = destinations.next();
        // An operator may have skipped the shard because it is unreachable, and its unpaid transfers have no other key.
        Consumer<Reply> failureCallback =
                replica.getState().getOrphans().getSkippedShards().contains(shard)
                        ? failure -> checkCorrection(destinations, callback)
                        : callback;
        describePair(shard, failureCallback, other -> {
            // A logged repair may have been refused, so it does not exempt its orphan.
            List<MessageRange> lostOrphans =
                    other.findLostOrphans(replica.getState().describePair(shard));
            if (lostOrphans.isEmpty()) {
                checkCorrection(destinations, callback);
                return;
            }
            MessageRange first = lostOrphans.get(0);
            callback.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "shard=%d has lost orphans, which a later recovery could bring back beside this correction; repair them on that shard, under keys such as `%s%s`, or send any other request under a new key once the shard is open"
                            .formatted(
                                    shard,
                                    MessageRepairs.KEY_PREFIX,
                                    new MessageStream(replica.getShard(), first.generation())
                                            .getRequestId(shard, first.firstNumber()))));
        });
    }

    private void describePair(int otherShard, Consumer<Reply> failureCallback, Consumer<PairRanges> callback) {
        replica.callShard(otherShard, new Request.DescribePair(replica.getShard()), reply -> {
            if (reply instanceof Reply.Failure failure) {
                failureCallback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "a repair needs an answer of shard=%d: %s".formatted(otherShard, failure.message())));
            } else {
                callback.accept(PairRanges.decode(reply));
            }
        });
    }

    private void checkOrphanIsLost(RequestId messageId, Consumer<Reply> callback) {
        MessageStream stream = MessageStream.ofEpoch(messageId.epoch());
        Reply refusal = new Reply.Failure(
                ErrorCode.INVALID_REQUEST,
                "requestId=%s is no lost orphan in this history; omit its repair".formatted(messageId));
        if (stream.sourceShard() >= context.host().getMetadata().shardCount()) {
            callback.accept(refusal);
            return;
        }
        describePair(stream.sourceShard(), callback, source -> {
            PairRanges own = replica.getState().describePair(stream.sourceShard());
            MessageRange message = new MessageRange(stream.generation(), messageId.sequence(), messageId.sequence());
            if (!MessageRange.subtractAll(List.of(message), own.findLostOrphans(source))
                    .isEmpty()) {
                callback.accept(refusal);
            } else if (own.getLastReceived().generation() <= stream.generation()) {
                callback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "a repair waits until shard=%d has restarted its stream".formatted(stream.sourceShard())));
            } else if (!replica.isServing() || replica.getTerm() != term) {
                callback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE, "the leader of shard=" + replica.getShard() + " has changed"));
            } else if (replica.getState().supports(CommandType.RECORD_REPAIR)) {
                proposals.add(new Command.RecordRepair(stream.sourceShard(), message), callback);
                replica.requestFlush();
            } else {
                callback.accept(replica.getState().createUnsupportedFailure(CommandType.RECORD_REPAIR));
            }
        });
    }
}
