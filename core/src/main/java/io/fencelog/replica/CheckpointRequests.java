package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Proposes a leader's checkpoint changes, and refuses those that a later change has made stale. The log gets only
 * unconditional changes, which replicas of every release apply alike.
 *
 * <p>Invariant: the proposed, unapplied changes are all saves or all deletions. Only a change of the other kind makes one
 * stale, so a check against the applied state still holds at the position of the change in this leader's log.
 */
final class CheckpointRequests {
    private final ShardState state;
    private final ProposalQueue proposals;
    private final Queue<WaitingChange> waiting = new ArrayDeque<>();

    private int proposedCount;
    private boolean deletionsProposed;

    private record WaitingChange(Command.SetCheckpoint change, Consumer<Reply> callback) {}

    CheckpointRequests(ShardState state, ProposalQueue proposals) {
        this.state = state;
        this.proposals = proposals;
    }

    void add(Command.SetCheckpoint change, Consumer<Reply> callback) {
        Reply.Failure refusal = state.findOffsetRefusal(change.generation(), change.offset());
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        waiting.add(new WaitingChange(change, callback));
        proposeWaiting();
    }

    void failAll(Reply.Failure failure) {
        while (!waiting.isEmpty()) {
            waiting.remove().callback().accept(failure);
        }
    }

    private void proposeWaiting() {
        while (!waiting.isEmpty()
                && (proposedCount == 0 || waiting.element().change().isDeletion() == deletionsProposed)) {
            WaitingChange next = waiting.remove();
            proposeChange(next.change(), next.callback());
        }
    }

    private void proposeChange(Command.SetCheckpoint change, Consumer<Reply> callback) {
        if (state.isStale(change)) {
            callback.accept(new Reply.Failure(
                    ErrorCode.FENCED,
                    "the checkpoint of consumer=%s may have been %s after readIndex=%d; read it again"
                            .formatted(
                                    change.consumer(), change.isDeletion() ? "saved" : "deleted", change.readIndex())));
            return;
        }
        proposedCount++;
        deletionsProposed = change.isDeletion();
        proposals.add(change, reply -> {
            proposedCount--;
            callback.accept(reply);
            proposeWaiting();
        });
    }
}
