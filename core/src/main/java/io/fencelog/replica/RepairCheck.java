package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MessageRepairs;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.keys.KeyLookup;
import java.util.List;
import java.util.function.Consumer;

/**
 * Admits an append with a key of {@link MessageRepairs} only while its message is a lost orphan, and only on that message's
 * destination. A recovery that brings the orphan back then discards its repair too. The destination must also have left the
 * orphan's stream, so that a source that regains the message disputes it, and does not deliver it.
 */
final class RepairCheck {
    private final Replica replica;
    private final ReplicaContext context;
    private final KeyRequests keys;

    RepairCheck(Replica replica, ReplicaContext context, KeyRequests keys) {
        this.replica = replica;
        this.context = context;
        this.keys = keys;
    }

    /** Answers with {@link Reply.Done} if the key of {@code append} is settled, or may commit. */
    void checkRepair(Command.Append append, RequestId messageId, Consumer<Reply> callback) {
        KeySearch search = KeySearch.ofBatch(append.batch(), replica.getState().getKeySpellings());
        keys.searchIndex(search.id(), lookup -> {
            if (lookup instanceof KeyLookup.Settled) {
                callback.accept(new Reply.Done());
            } else if (lookup == KeyLookup.Missing.UNKNOWN) {
                callback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE, "the leader cannot look up the repair of requestId=" + messageId));
            } else if (messageId.shard() != replica.getShard()) {
                callback.accept(new Reply.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "the key repairs a message to shard=%d, so send it to that shard; on a ledger, as a deposit to the payee"
                                .formatted(messageId.shard())));
            } else {
                checkOrphanIsLost(messageId, callback);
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
        replica.callShard(stream.sourceShard(), new Request.DescribePair(replica.getShard()), reply -> {
            if (reply instanceof Reply.Failure failure) {
                callback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "a repair needs the orphans of shard=%d: %s"
                                .formatted(stream.sourceShard(), failure.message())));
                return;
            }
            PairRanges own = replica.getState().describePair(stream.sourceShard());
            MessageRange message = new MessageRange(stream.generation(), messageId.sequence(), messageId.sequence());
            if (!MessageRange.subtractAll(List.of(message), own.findLostOrphans(PairRanges.decode(reply)))
                    .isEmpty()) {
                callback.accept(refusal);
            } else if (own.getLastReceived().generation() <= stream.generation()) {
                callback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "a repair waits until shard=%d has restarted its stream".formatted(stream.sourceShard())));
            } else {
                callback.accept(new Reply.Done());
            }
        });
    }
}
