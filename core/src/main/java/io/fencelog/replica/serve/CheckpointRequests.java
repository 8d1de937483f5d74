package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a leader's checkpoint changes, and refuses those that a later change has made stale. The log gets only
 * unconditional changes, which replicas of every release apply alike.
 *
 * <p>Invariant: each consumer has at most one proposed, unapplied change. So a check against the applied state still holds at
 * the position of the change in this leader's log.
 */
public final class CheckpointRequests implements LeaderTask {
    private final ShardState state;
    private final ProposalQueue proposals;
    private final ReadQueue reads;

    /** Has a key for exactly the consumers with an unapplied change. */
    private final Map<String, Queue<WaitingChange>> waitingByConsumer = new LinkedHashMap<>();

    /** The consumers whose unapplied change adds a checkpoint. */
    private final Set<String> addedConsumers = new HashSet<>();

    private record WaitingChange(Command.SetCheckpoint change, Consumer<Reply> callback) {}

    public CheckpointRequests(ShardState state, ProposalQueue proposals, ReadQueue reads) {
        this.state = state;
        this.proposals = proposals;
        this.reads = reads;
    }

    public void add(Command.SetCheckpoint change, Consumer<Reply> callback) {
        Reply.Failure refusal = state.findOffsetRefusal(change.generation(), change.offset());
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        boolean hasUnappliedChange = waitingByConsumer.containsKey(change.consumer());
        Queue<WaitingChange> waiting =
                waitingByConsumer.computeIfAbsent(change.consumer(), unused -> new ArrayDeque<>());
        waiting.add(new WaitingChange(change, callback));
        if (!hasUnappliedChange) {
            proposeNext(change.consumer(), waiting);
        }
    }

    @Override
    public void failAll(Reply.Failure failure) {
        for (Queue<WaitingChange> waiting : List.copyOf(waitingByConsumer.values())) {
            while (!waiting.isEmpty()) {
                waiting.remove().callback().accept(failure);
            }
        }
    }

    private void proposeNext(String consumer, Queue<WaitingChange> waiting) {
        while (!waiting.isEmpty()) {
            WaitingChange next = waiting.remove();
            // A refusal by ProposalQueue.add would recurse once for each waiting change.
            Reply.Failure refusal = findRefusal(next.change());
            if (state.isStale(next.change())) {
                answerStaleChange(next.change(), next.callback());
            } else if (refusal != null) {
                next.callback().accept(refusal);
            } else {
                if (addsCheckpoint(next.change())) {
                    addedConsumers.add(consumer);
                }
                proposals.add(next.change(), reply -> {
                    addedConsumers.remove(consumer);
                    next.callback().accept(reply);
                    proposeNext(consumer, waiting);
                });
                return;
            }
        }
        waitingByConsumer.remove(consumer);
    }

    private boolean addsCheckpoint(Command.SetCheckpoint change) {
        return !change.isDeletion() && !state.describe().checkpoints().containsKey(change.consumer());
    }

    private Reply.@Nullable Failure findRefusal(Command.SetCheckpoint change) {
        Reply.Failure refusal = proposals.findDiskRefusal(change);
        return refusal == null && addsCheckpoint(change)
                ? CheckpointQuota.findRefusal(
                        change.consumer(),
                        Stream.concat(state.describe().checkpoints().keySet().stream(), addedConsumers.stream())
                                .toList())
                : refusal;
    }

    /** A change is stale after its own first attempt too, so it succeeds if a linearizable read finds its offset. */
    private void answerStaleChange(Command.SetCheckpoint change, Consumer<Reply> callback) {
        Reply refusal = new Reply.Failure(
                ErrorCode.FENCED,
                "the checkpoint of consumer=%s may have been changed after readIndex=%d; read it again"
                        .formatted(change.consumer(), change.readIndex()));
        if (change.readIndex() == Command.SetCheckpoint.NO_READ) {
            callback.accept(refusal);
            return;
        }
        reads.add(new Request.Describe(), reply -> {
            boolean hasOtherOffset = reply instanceof Reply.ShardInfo info
                    && info.checkpoints().getOrDefault(change.consumer(), Command.SetCheckpoint.DELETE)
                            != change.offset();
            callback.accept(hasOtherOffset ? refusal : reply);
        });
    }
}
