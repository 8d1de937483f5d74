package io.fencelog.replica.serve;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.core.Admission;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records whose messages would grow a shard that is at its state limit. A message cannot be refused, so such a
 * record is refused instead, before it is applied. An append also waits here for its {@link PrerequisiteKeys}.
 * A session's appends pass in their order of arrival.
 */
public final class DestinationChecks implements LeaderTask {
    private final ReplicaCore replica;
    private final ReplicaHost host;
    private final Admission admission;
    private final PrerequisiteKeys prerequisites;

    private final Map<SessionId, Queue<Check>> checksBySession = new LinkedHashMap<>();

    /** The indexes of the refused records in a batch, and the reason for one of them. */
    public record Refusal(BitSet indexes, String reason) {}

    /** Receives each append once its check has ended. */
    @FunctionalInterface
    public interface Appender {
        void append(Command.Append append, @Nullable Refusal refusal, Consumer<Reply> callback);
    }

    private record Prediction(int recordIndex, byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {
        int getHeapBytes() {
            return Limits.MESSAGE_OVERHEAD_BYTES + key.length + payload.length;
        }
    }

    private record Prerequisite(int recordIndex, IdempotencyKey key) {}

    private static final class Check {
        final Command.Append append;
        final Appender appender;
        final Consumer<Reply> callback;
        int pendingCount = 1;

        @Nullable
        Refusal refusal;

        /** Answers the whole append. */
        Reply.@Nullable Failure failure;

        Check(Command.Append append, Appender appender, Consumer<Reply> callback) {
            this.append = append;
            this.appender = appender;
            this.callback = callback;
        }

        void refuseRecord(int recordIndex, String reason) {
            if (refusal == null) {
                refusal = new Refusal(new BitSet(), reason);
            }
            refusal.indexes().set(recordIndex);
        }
    }

    public DestinationChecks(ReplicaCore replica, ReplicaContext context, PrerequisiteKeys prerequisites) {
        this.prerequisites = prerequisites;
        this.replica = replica;
        host = context.host();
        admission = context.admission();
    }

    public void append(Command.Append append, boolean isReplay, Appender appender, Consumer<Reply> callback) {
        List<Prerequisite> requiredKeys = new ArrayList<>();
        Reply.Failure refusal = replica.getState()
                .findPrerequisiteKeys(
                        append.batch(), (key, recordIndex) -> requiredKeys.add(new Prerequisite(recordIndex, key)));
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        boolean isAnyStateFull = host.isAnyStateFull() && replica.getState().hasMessages();
        if (checksBySession.isEmpty() && !isAnyStateFull && requiredKeys.isEmpty()) {
            appender.append(append, null, callback);
            return;
        }
        SessionId session = new RecordBatch().wrap(append.batch(), 0).decodeSession();
        Check check = new Check(append, appender, callback);
        checksBySession.computeIfAbsent(session, unused -> new ArrayDeque<>()).add(check);
        if (isAnyStateFull) {
            predictMessagesToFullShards(check)
                    .forEach((destination, predictions) -> splitIntoBatches(predictions)
                            .forEach(batch -> askDestination(session, check, destination, batch)));
        }
        requiredKeys.forEach(prerequisite -> resolvePrerequisite(session, check, prerequisite, isReplay));
        finishStep(session, check);
    }

    @Override
    public void failAll(Reply.Failure failure) {
        checksBySession.values().forEach(checks -> checks.forEach(check -> check.callback.accept(failure)));
        checksBySession.clear();
    }

    private Map<Integer, List<Prediction>> predictMessagesToFullShards(Check check) {
        Map<Integer, List<Prediction>> predictionsByShard = new TreeMap<>();
        try {
            replica.getState().createMessageFinder().predictMessages(check.append.batch(), (message, recordIndex) -> {
                Limits.checkRecord(message.key().length, message.payload().length);
                if (!host.isStateFull(message.destinationShard())) {
                    return;
                }
                Prediction prediction = new Prediction(recordIndex, message.key(), message.payload());
                if (admission.tryReservePrediction(prediction.getHeapBytes())) {
                    predictionsByShard
                            .computeIfAbsent(message.destinationShard(), unused -> new ArrayList<>())
                            .add(prediction);
                } else {
                    check.refuseRecord(
                            recordIndex,
                            "the record sends a message to a shard at its state limit, and the node has no memory left to check it");
                }
            });
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            IntStream.range(0, new RecordBatch().wrap(check.append.batch(), 0).getRecordCount())
                    .forEach(index -> check.refuseRecord(
                            index, "a shard is at its state limit, and predictMessages failed: " + exception));
        }
        return predictionsByShard;
    }

    private static List<List<Prediction>> splitIntoBatches(List<Prediction> predictions) {
        List<List<Prediction>> batches = new ArrayList<>();
        List<Prediction> batch = new ArrayList<>();
        long batchBytes = 0;
        for (Prediction prediction : predictions) {
            int recordBytes = RecordBatch.RECORD_HEADER_BYTES + prediction.key().length + prediction.payload().length;
            batchBytes += recordBytes;
            if (batches.isEmpty() || batch.size() == RecordBatch.MAX_RECORDS || batchBytes > Limits.MAX_PAYLOAD_BYTES) {
                batch = new ArrayList<>();
                batches.add(batch);
                batchBytes = recordBytes;
            }
            batch.add(prediction);
        }
        return batches;
    }

    private void askDestination(SessionId session, Check check, int destination, List<Prediction> predictions) {
        check.pendingCount++;
        byte[] batch = RecordBatch.encode(SessionId.of(new MessageStream(replica.getShard(), 0)), 1, predictions);
        host.checkGrowth(destination, new Request.CheckGrowth(batch), reply -> {
            predictions.forEach(prediction -> admission.releasePrediction(prediction.getHeapBytes()));
            String reason = "the record sends a message to shard=" + destination + ", which is at its state limit, ";
            if (reply instanceof Reply.Value growing) {
                BitSet.valueOf(growing.bytes()).stream()
                        .forEach(index -> check.refuseRecord(
                                predictions.get(index).recordIndex(),
                                reason + "and the message would add state; restart the nodes with a larger heap"));
            } else if (reply instanceof Reply.Failure failure) {
                predictions.forEach(prediction -> check.refuseRecord(
                        prediction.recordIndex(), reason + "and did not answer: " + failure.message()));
            }
            finishStep(session, check);
            replica.requestFlush();
        });
    }

    /** A final error would end a session's other records too, so it refuses only its own record, as the state limit does. */
    private void resolvePrerequisite(SessionId session, Check check, Prerequisite prerequisite, boolean isReplay) {
        check.pendingCount++;
        prerequisites.resolveKey(check.append, prerequisite.recordIndex(), prerequisite.key(), isReplay, failure -> {
            if (failure != null && (session.isKeyed() || failure.code().isRetriable())) {
                check.failure = failure;
            } else if (failure != null) {
                check.refuseRecord(prerequisite.recordIndex(), failure.code() + ": " + failure.message());
            }
            finishStep(session, check);
            replica.requestFlush();
        });
    }

    private void finishStep(SessionId session, Check check) {
        check.pendingCount--;
        Queue<Check> checks = checksBySession.get(session);
        while (checks != null && !checks.isEmpty() && checks.element().pendingCount == 0) {
            Check ended = checks.remove();
            if (ended.failure == null) {
                ended.appender.append(ended.append, ended.refusal, ended.callback);
            } else {
                ended.callback.accept(ended.failure);
            }
        }
        if (checks != null && checks.isEmpty()) {
            checksBySession.remove(session);
        }
    }
}
