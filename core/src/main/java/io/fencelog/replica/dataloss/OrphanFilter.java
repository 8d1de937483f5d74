package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MessageRepairs;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.DestinationChecks;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.replica.serve.KeySearch;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.serve.SessionRequests;
import io.fencelog.replica.state.OrphanState;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyLookup;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Stores the idempotency key of an append as lost, before its lookup, if the append could repeat an orphan with another request ID. */
final class OrphanFilter {
    /** Those of an operator's corrections, which are no request IDs of sessions: a message's request ID, and any other. */
    private static final List<String> CORRECTION_KEY_PREFIXES =
            List.of(MessageStream.CLIENT_ID + ":", MessageRepairs.KEY_PREFIX);

    private static final Pattern REPAIR_GENERATION = Pattern.compile(MessageRepairs.KEY_PREFIX + "([0-9]{1,10}):");

    private final ReplicaCore replica;
    private final ShardState state;
    private final int shard;
    private final KeyRequests keys;
    private final SessionRequests sessions;
    private final OrphanSearch search;
    private final KeyLossFilter losses;
    private final RepairCheck repairs;
    private final CorrectionCheck corrections;

    OrphanFilter(
            ReplicaCore replica,
            ReplicaContext context,
            ProposalQueue proposals,
            KeyRequests keys,
            SessionRequests sessions,
            OrphanSearch search) {
        this.replica = replica;
        shard = replica.getShard();
        this.sessions = sessions;
        state = replica.getState();
        this.keys = keys;
        this.search = search;
        losses = new KeyLossFilter(replica, context);
        repairs = new RepairCheck(replica, context, proposals);
        corrections = new CorrectionCheck(replica, context, keys);
    }

    /** As {@link KeyRequests#append}. */
    void append(
            Command.Append append,
            DestinationChecks.@Nullable Refusal refusal,
            boolean isReplay,
            Consumer<Reply> callback) {
        Runnable appender = () -> keys.append(append, refusal, isReplay, callback);
        if (state.getLostGeneration() == 0 || keys.findSenderFence(append) != null) {
            appender.run();
            return;
        }
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        String idempotencyKey = KeyedBatch.decodeKey(batch).text();
        RequestId sessionRequestId = parseSessionRequestId(idempotencyKey);
        RequestId repairedId = MessageRepairs.findMessageId(idempotencyKey).orElse(null);
        if (state.getRecoveryStage() == RecoveryStage.ORPHANS) {
            // The search may end during the lookup of the key, and this filter has not seen its results.
            keys.append(append, refusal, false, callback);
        } else if (isReplay && maySendTo(search.findUnreviewedShards(), append, idempotencyKey)) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "an earlier release searched for orphans, so this replay waits until all replicas are upgraded and the leader has searched shards=%s again"
                            .formatted(search.findUnreviewedShards())));
        } else if (isReplay && maySendTo(state.getOrphans().getSkippedShards(), append, idempotencyKey)) {
            storeLostKey(append, callback, appender);
        } else if (repairedId != null) {
            checkIfAbsent(append, consumer -> repairs.checkRepair(repairedId, consumer), callback, appender);
        } else if (losses.isCorrection(idempotencyKey)) {
            Set<Integer> destinations = new TreeSet<>(losses.predictDestinations(append));
            checkIfAbsent(
                    append,
                    consumer -> repairs.checkCorrection(
                            destinations.iterator(),
                            continueOnSuccess(consumer, () -> corrections.checkAppend(append, isReplay, consumer))),
                    callback,
                    appender);
        } else if (findLostMessageId(state, shard, idempotencyKey) != null) {
            checkIfAbsent(append, consumer -> corrections.checkAppend(append, isReplay, consumer), callback, appender);
        } else if (isReplay
                && sessionRequestId != null
                && sessionRequestId.shard() == shard
                && state.isCommitted(sessionRequestId)) {
            checkIfAbsent(
                    append, consumer -> compareWithOriginal(append, sessionRequestId, consumer), callback, appender);
        } else if (sessionRequestId == null || (!isReplay && state.getRecoveryStage() != RecoveryStage.OPEN)) {
            appender.run();
        } else {
            // A concurrent PairRecovery stores the other marker before it reads this one, so at least one sees the
            // other's.
            keys.storeLostKey(
                    KeyId.ofSessionReplay(sessionRequestId),
                    continueOnSuccess(callback, () -> lookUpOrphan(sessionRequestId, append, callback, appender)));
        }
    }

    /**
     * Returns a refusal if the absent key of {@code replay} shows that it may be needless: the key of a correction of an earlier
     * generation, or the request ID of a message of {@code shard} that is no orphan.
     */
    static Reply.@Nullable Failure findCorrectionRefusal(ShardState state, int shard, Command.Append replay) {
        RecordBatch batch = new RecordBatch().wrap(replay.batch(), 0);
        batch.next();
        String key = KeyedBatch.decodeKey(batch).text();
        Matcher repair = REPAIR_GENERATION.matcher(key);
        long repairGeneration = repair.lookingAt() ? Long.parseLong(repair.group(1)) : 0;
        if (repairGeneration >= Generation.MIN && repairGeneration < state.getLostGeneration()) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "idempotencyKey=%s corrects an orphan that a later recovery may have undone; replay the original request, and only if the correction is still due, send it under the prefix `repair:%d:`"
                            .formatted(key, state.getLostGeneration()));
        }
        RequestId id = parseMessageId(shard, key);
        if (id == null) {
            return null;
        }
        MessageRange message =
                new MessageRange(MessageStream.ofEpoch(id.epoch()).generation(), id.sequence(), id.sequence());
        OrphanState orphans = state.getOrphans();
        boolean mayBeOrphan = MessageRange.subtractAll(List.of(message), orphans.getUnmatchedRanges(id.shard()))
                        .isEmpty()
                || !state.supports(CommandType.SETTLE_ORPHANS)
                || orphans.isLegacyRange(message)
                || orphans.getSkippedShards().contains(id.shard());
        return mayBeOrphan && state.describePair(id.shard()).hasLostMessage(id)
                ? null
                : new Reply.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "idempotencyKey=%s names a message that is no orphan in generation=%d; omit this correction, and replay the original request"
                                .formatted(key, state.getLostGeneration()));
    }

    /** Returns the request ID that {@code key} spells, if it is that of a message that {@code shard} has lost with its history. */
    static @Nullable RequestId findLostMessageId(ShardState state, int shard, String key) {
        RequestId id = parseMessageId(shard, key);
        return id != null
                        && state.supports(CommandType.SETTLE_ORPHANS)
                        && state.describePair(id.shard()).hasLostMessage(id)
                ? id
                : null;
    }

    private static @Nullable RequestId parseMessageId(int sourceShard, String key) {
        RequestId id = key.startsWith(MessageStream.CLIENT_ID + ":") ? parseRequestId(key) : null;
        MessageStream stream = id == null ? null : MessageStream.of(id).orElse(null);
        return stream != null && stream.sourceShard() == sourceShard ? id : null;
    }

    /** Runs {@code appender} if the key of {@code append} has a verdict, or if {@code check} answers without a failure. */
    private void checkIfAbsent(
            Command.Append append, Consumer<Consumer<Reply>> check, Consumer<Reply> callback, Runnable appender) {
        keys.searchIndex(
                KeySearch.ofBatch(append.batch(), state.getKeySpellings()).id(), lookup -> {
                    if (lookup instanceof KeyLookup.Settled) {
                        appender.run();
                    } else if (lookup == KeyLookup.Missing.UNKNOWN) {
                        callback.accept(new Reply.Failure(
                                ErrorCode.UNAVAILABLE,
                                "the leader of shard=" + shard + " cannot look up the idempotency key"));
                    } else {
                        check.accept(continueOnSuccess(callback, appender));
                    }
                });
    }

    /** Answers with {@link Reply.Done} if the committed request {@code id} has another record key. A payload may differ by a mere memo. */
    private void compareWithOriginal(Command.Append replay, RequestId id, Consumer<Reply> callback) {
        RecordBatch batch = new RecordBatch().wrap(replay.batch(), 0);
        batch.next();
        byte[] recordKey = KeyedBatch.decodeKey(batch).recordKey();
        Reply refusal = new Reply.Failure(
                ErrorCode.INVALID_REQUEST,
                "idempotencyKey=%s names a session's request that has committed and was not lost, and whose record has the same key or is trimmed; omit its replay. If this is another request, send it without a replay once the shard is open"
                        .formatted(id));
        // The sequence is settled, so this Resolve only reads its verdict.
        sessions.resolve(new Command.Resolve(SessionId.of(id), id.sequence(), 1), reply -> {
            if (reply instanceof Reply.Failure) {
                callback.accept(reply);
                return;
            }
            RecordVerdict verdict = RecordVerdict.ofFirstRecord(reply);
            if (verdict.status() != RecordVerdict.Status.DUPLICATE) {
                callback.accept(refusal);
                return;
            }
            replica.callShard(shard, new Request.Read(verdict.offset(), 1, 1, 0, state.getLostGeneration()), page -> {
                if (page instanceof Reply.Entries entries) {
                    callback.accept(
                            hasOtherKey(entries.entries(), verdict.offset(), recordKey) ? new Reply.Done() : refusal);
                } else {
                    callback.accept(new Reply.Failure(
                            ErrorCode.UNAVAILABLE, "the leader cannot read the record of requestId=" + id));
                }
            });
        });
    }

    private static boolean hasOtherKey(List<AppliedEntry> entries, long offset, byte[] recordKey) {
        for (AppliedEntry entry : entries) {
            for (AppliedRecordCursor records = new AppliedRecordCursor(entry); records.next(); ) {
                RecordBatch batch = records.getBatch();
                if (records.getOffset() == offset) {
                    return !Arrays.equals(
                            batch.getArray(),
                            batch.getKeyIndex(),
                            batch.getPayloadIndex(),
                            recordKey,
                            0,
                            recordKey.length);
                }
            }
        }
        return false;
    }

    private void lookUpOrphan(RequestId id, Command.Append append, Consumer<Reply> callback, Runnable appender) {
        keys.searchIndex(KeyId.ofSessionRequest(id), lookup -> {
            if (lookup == KeyLookup.Missing.UNKNOWN) {
                callback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE, "the leader cannot look up whether requestId=" + id + " has an orphan"));
            } else if (lookup instanceof KeyLookup.Settled) {
                storeLostKey(append, callback, appender);
            } else {
                appender.run();
            }
        });
    }

    private void storeLostKey(Command.Append append, Consumer<Reply> callback, Runnable appender) {
        keys.storeLostKey(append, continueOnSuccess(callback, appender));
    }

    static Consumer<Reply> continueOnSuccess(Consumer<Reply> failureCallback, Runnable action) {
        return reply -> {
            if (reply instanceof Reply.Failure) {
                failureCallback.accept(reply);
            } else {
                action.run();
            }
        };
    }

    private boolean maySendTo(Set<Integer> shards, Command.Append append, String idempotencyKey) {
        return !shards.isEmpty()
                && !losses.isCorrection(idempotencyKey)
                && !Collections.disjoint(losses.predictDestinations(append), shards);
    }

    /** A session's request is replayed with its request ID as the idempotency key. */
    static @Nullable RequestId parseSessionRequestId(String idempotencyKey) {
        return CORRECTION_KEY_PREFIXES.stream().anyMatch(idempotencyKey::startsWith)
                ? null
                : parseRequestId(idempotencyKey);
    }

    private static @Nullable RequestId parseRequestId(String idempotencyKey) {
        try {
            return idempotencyKey.chars().filter(character -> character == ':').count() == 3
                    ? RequestId.parse(idempotencyKey)
                    : null;
        } catch (IllegalArgumentException otherSyntax) {
            return null;
        }
    }
}
