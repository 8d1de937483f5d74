package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.api.internal.MessageRepairs;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.MessageReader;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyLookup;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps an operator from correcting one orphan under two idempotency keys: the request ID of its message, and the prefix of
 * corrections plus the key of its cause. Each kind stores markers in the key index before its append, and is refused by those of the
 * other kind. A marker names the cause. If no record connects the message with its cause, equal appends count as the same correction.
 * A correction is also refused if it has committed under the prefix of another generation, or would repeat a regained orphan.
 */
final class CorrectionCheck {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardState state;
    private final KeyRequests keys;
    private final long term;

    /** What the idempotency key of a correction names. The names of the constants are part of the stored markers. */
    private enum KeyKind {
        MESSAGE,
        CAUSE
    }

    /** An entry of the key index that refuses an append with {@code message}. Unless it is a marker, it must have a record. */
    private record Conflict(KeyId id, boolean isMarker, String message) {}

    CorrectionCheck(ReplicaCore replica, ReplicaContext context, KeyRequests keys) {
        this.context = context;
        this.replica = replica;
        this.keys = keys;
        state = replica.getState();
        term = replica.getTerm();
    }

    /** Returns the marker of a correction of {@code cause} that may send a message with {@code messageKey} to {@code shard}. */
    static KeyId createResendMarker(RequestId cause, int shard, byte[] messageKey) {
        return KeyId.ofCorrectionMarker(
                "RESEND " + cause + " " + shard + " " + HexFormat.of().formatHex(messageKey));
    }

    /** Returns the marker of an orphan of {@code cause} with {@code messageKey}, which a recovery of {@code shard} has brought back. */
    static KeyId createOrphanMarker(RequestId cause, int shard, byte[] messageKey) {
        return KeyId.ofCorrectionMarker(
                "ORPHAN " + cause + " " + shard + " " + HexFormat.of().formatHex(messageKey));
    }

    /** Answers with {@link Reply.Done} if {@code append} may commit. Its key is absent, and is a correction or names a lost message. */
    void checkAppend(Command.Append append, boolean isReplay, Consumer<Reply> callback) {
        if (refuseAfterTerm(callback)) {
            return;
        }
        // A refusal that is known now must leave no marker.
        Reply.Failure refusal = isReplay
                ? OrphanFilter.findCorrectionRefusal(state, replica.getShard(), append)
                : state.getRecoveryStage().findRefusal(replica.getShard());
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        IdempotencyKey key = KeyedBatch.decodeKey(batch);
        String digest = computeDigest(batch);
        String correctedKey = MessageRepairs.findCorrectedKey(key.text()).orElse(key.text());
        RequestId messageId = OrphanFilter.findLostMessageId(state, replica.getShard(), correctedKey);
        List<Conflict> conflicts = new ArrayList<>(createPrefixConflicts(key, correctedKey, messageId != null));
        if (messageId != null) {
            readCause(messageId).thenAccept(cause -> {
                List<String> subjects = List.of(cause.map(RequestId::toString).orElse(digest));
                conflicts.addAll(createMarkerConflicts(KeyKind.CAUSE, subjects));
                storeMarkers(createMarkers(KeyKind.MESSAGE, subjects), conflicts, callback);
            });
            return;
        }
        List<RequestId> causes = new ArrayList<>();
        causes.add(KeyId.of(key.recordKey(), correctedKey).toRequestId(replica.getShard()));
        Optional.ofNullable(OrphanFilter.parseSessionRequestId(correctedKey)).ifPresent(causes::add);
        List<String> subjects = new ArrayList<>(List.of(digest));
        causes.forEach(cause -> subjects.add(cause.toString()));
        conflicts.addAll(createMarkerConflicts(KeyKind.MESSAGE, subjects));
        List<KeyId> markers = new ArrayList<>(createMarkers(KeyKind.CAUSE, subjects));
        for (ShardMessage message : predictMessages(append)) {
            for (RequestId cause : causes) {
                markers.add(createResendMarker(cause, message.destinationShard(), message.key()));
                conflicts.add(new Conflict(
                        createOrphanMarker(cause, message.destinationShard(), message.key()),
                        true,
                        "a recovery of shard=%d has brought back the message that this correction would send again; omit this request, and in a ledger, post the missing debit instead"
                                .formatted(message.destinationShard())));
            }
        }
        storeMarkers(markers, conflicts, callback);
    }

    private static String computeDigest(RecordBatch batch) {
        MessageDigest digest = KeyId.getThreadDigest();
        digest.update(batch.getArray(), batch.getKeyIndex(), batch.getKeyLength() + batch.getPayloadLength());
        return batch.getKeyLength() + "/" + HexFormat.of().formatHex(digest.digest());
    }

    private List<ShardMessage> predictMessages(Command.Append append) {
        List<ShardMessage> messages = new ArrayList<>();
        try {
            state.createMessageFinder().predictMessages(append.batch(), (message, index) -> messages.add(message));
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
        }
        return messages;
    }

    /** Completes with nothing if the destination does not answer, or has no record of {@code messageId} that names its cause. */
    private CompletableFuture<Optional<RequestId>> readCause(RequestId messageId) {
        int shard = messageId.shard();
        if (shard < 0 || shard >= context.host().getMetadata().shardCount()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        MessageRange message = new MessageRange(
                MessageStream.ofEpoch(messageId.epoch()).generation(), messageId.sequence(), messageId.sequence());
        return callShard(shard, new Request.DescribePair(replica.getShard()))
                .thenApply(PairRanges::decode)
                .thenCompose(other -> MessageRange.subtractAll(List.of(message), other.received())
                                .isEmpty()
                        ? new MessageReader(shard, other.lostGeneration(), request -> callShard(shard, request))
                                .readRecords(replica.getShard(), message)
                        : CompletableFuture.completedFuture(List.of()))
                .thenApply(records ->
                        records.stream().findFirst().flatMap(record -> OrphanCalls.findCause(replica, record)))
                .exceptionally(failure -> Optional.empty());
    }

    private CompletableFuture<Reply> callShard(int shard, Request request) {
        return OrphanCalls.toFuture(callback -> replica.callShard(shard, request, callback));
    }

    /** The first lookup keeps a refused append from storing markers. By the second, one of two concurrent appends sees the other. */
    private void storeMarkers(List<KeyId> markers, List<Conflict> conflicts, Consumer<Reply> callback) {
        Runnable secondLookup =
                () -> requireAbsence(conflicts.iterator(), callback, () -> callback.accept(new Reply.Done()));
        requireAbsence(conflicts.iterator(), callback, () -> storeKeys(markers.iterator(), callback, secondLookup));
    }

    private static List<Conflict> createMarkerConflicts(KeyKind otherKind, List<String> subjects) {
        String message =
                "this orphan may already be corrected under %s; omit this request, or send it under a new key if that correction was not posted or belongs to another orphan"
                        .formatted(
                                otherKind == KeyKind.MESSAGE
                                        ? "the request ID of its credit or message"
                                        : "`repair:GENERATION:` plus the key of its lost request");
        return createMarkers(otherKind, subjects).stream()
                .map(marker -> new Conflict(marker, true, message))
                .toList();
    }

    /** Returns the keys that differ from {@code key} only in their prefix. The request ID of a message may also have none. */
    private List<Conflict> createPrefixConflicts(IdempotencyKey key, String correctedKey, boolean isMessageId) {
        return Stream.concat(
                        isMessageId ? Stream.of(correctedKey) : Stream.empty(),
                        state.getGenerations().listLostGenerations().stream()
                                .map(generation -> MessageRepairs.KEY_PREFIX + generation + ":" + correctedKey))
                .filter(text -> !text.equals(key.text()) && text.length() <= Limits.MAX_IDEMPOTENCY_KEY_LENGTH)
                .map(text -> new Conflict(
                        KeyId.of(key.recordKey(), text),
                        false,
                        "this correction has committed under idempotencyKey=%s; omit this request, or send it under a new key if that one was rejected"
                                .formatted(text)))
                .toList();
    }

    private static List<KeyId> createMarkers(KeyKind kind, List<String> subjects) {
        return subjects.stream()
                .map(subject -> KeyId.ofCorrectionMarker(kind + " " + subject))
                .toList();
    }

    private void storeKeys(Iterator<KeyId> markers, Consumer<Reply> failureCallback, Runnable action) {
        if (markers.hasNext()) {
            keys.storeLostKey(
                    markers.next(),
                    OrphanFilter.continueOnSuccess(failureCallback, () -> storeKeys(markers, failureCallback, action)));
        } else {
            action.run();
        }
    }

    private void requireAbsence(Iterator<Conflict> conflicts, Consumer<Reply> failureCallback, Runnable action) {
        if (refuseAfterTerm(failureCallback)) {
            return;
        }
        if (!conflicts.hasNext()) {
            action.run();
            return;
        }
        Conflict conflict = conflicts.next();
        keys.searchIndex(conflict.id(), lookup -> {
            if (lookup == KeyLookup.Missing.UNKNOWN) {
                failureCallback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "the leader of shard=" + replica.getShard() + " cannot look up the earlier corrections"));
            } else if (lookup instanceof KeyLookup.Settled settled && (conflict.isMarker() || settled.offset() >= 0)) {
                failureCallback.accept(new Reply.Failure(ErrorCode.INVALID_REQUEST, conflict.message()));
            } else {
                requireAbsence(conflicts, failureCallback, action);
            }
        });
    }

    /** Returns whether it answered {@code callback}, because this leader's term has ended. */
    private boolean refuseAfterTerm(Consumer<Reply> callback) {
        boolean hasEnded = !replica.isServing() || replica.getTerm() != term;
        if (hasEnded) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "the leader of shard=" + replica.getShard() + " has changed"));
        }
        return hasEnded;
    }
}
