package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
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

/**
 * Keeps an operator from correcting one orphan under two idempotency keys: the request ID of its message, and the prefix of
 * corrections plus the key of its cause. Each kind stores markers in the key index before its append, and is refused by those of the
 * other kind. A marker names the cause. If no record connects the message with its cause, equal appends count as the same correction.
 */
final class CorrectionCheck {
    private final Replica replica;
    private final ReplicaContext context;
    private final ShardState state;
    private final KeyRequests keys;
    private final long term;

    /** What the idempotency key of a correction names. The names of the constants are part of the stored markers. */
    private enum KeyKind {
        MESSAGE,
        CAUSE
    }

    CorrectionCheck(Replica replica, ReplicaContext context, KeyRequests keys) {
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
        if (messageId != null) {
            readCause(messageId)
                    .thenAccept(cause -> storeMarkers(
                            KeyKind.MESSAGE,
                            List.of(cause.map(RequestId::toString).orElse(digest)),
                            List.of(),
                            callback));
            return;
        }
        List<RequestId> causes = new ArrayList<>();
        causes.add(KeyId.of(key.recordKey(), correctedKey).toRequestId(replica.getShard()));
        Optional.ofNullable(OrphanFilter.parseSessionRequestId(correctedKey)).ifPresent(causes::add);
        List<String> subjects = new ArrayList<>(List.of(digest));
        causes.forEach(cause -> subjects.add(cause.toString()));
        storeMarkers(KeyKind.CAUSE, subjects, createResendMarkers(append, causes), callback);
    }

    private static String computeDigest(RecordBatch batch) {
        MessageDigest digest = KeyId.getThreadDigest();
        digest.update(batch.getArray(), batch.getKeyIndex(), batch.getKeyLength() + batch.getPayloadLength());
        return batch.getKeyLength() + "/" + HexFormat.of().formatHex(digest.digest());
    }

    private List<KeyId> createResendMarkers(Command.Append append, List<RequestId> causes) {
        List<KeyId> markers = new ArrayList<>();
        try {
            state.createMessageFinder()
                    .predictMessages(
                            append.batch(),
                            (message, index) -> causes.forEach(cause ->
                                    markers.add(createResendMarker(cause, message.destinationShard(), message.key()))));
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
        }
        return markers;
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
    private void storeMarkers(
            KeyKind kind, List<String> subjects, List<KeyId> resendMarkers, Consumer<Reply> callback) {
        KeyKind otherKind = kind == KeyKind.MESSAGE ? KeyKind.CAUSE : KeyKind.MESSAGE;
        List<KeyId> conflicts = createMarkers(otherKind, subjects);
        List<KeyId> markers = new ArrayList<>(createMarkers(kind, subjects));
        markers.addAll(resendMarkers);
        Runnable secondLookup = () ->
                requireAbsence(conflicts.iterator(), otherKind, callback, () -> callback.accept(new Reply.Done()));
        requireAbsence(
                conflicts.iterator(), otherKind, callback, () -> storeKeys(markers.iterator(), callback, secondLookup));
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

    private void requireAbsence(
            Iterator<KeyId> markers, KeyKind kind, Consumer<Reply> failureCallback, Runnable action) {
        if (refuseAfterTerm(failureCallback)) {
            return;
        }
        if (!markers.hasNext()) {
            action.run();
            return;
        }
        keys.searchIndex(markers.next(), lookup -> {
            if (lookup == KeyLookup.Missing.UNKNOWN) {
                failureCallback.accept(new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "the leader of shard=" + replica.getShard() + " cannot look up the earlier corrections"));
            } else if (lookup instanceof KeyLookup.Settled) {
                failureCallback.accept(new Reply.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "this orphan may already be corrected under %s; omit this request, or send it under a new key if that correction was not posted or belongs to another orphan"
                                .formatted(
                                        kind == KeyKind.MESSAGE
                                                ? "the request ID of its credit or message"
                                                : "`repair:GENERATION:` plus the key of its lost request")));
            } else {
                requireAbsence(markers, kind, failureCallback, action);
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
