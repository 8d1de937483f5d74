package io.fencelog.replica;

import io.fencelog.replica.messages.MessageCommands;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects a replica, across its terms as leader, to the node's delivery of messages between shards. */
public final class MessageEndpoint {
    private final Replica replica;

    MessageEndpoint(Replica replica) {
        this.replica = replica;
    }

    /** Returns whether the replica serves, in a format with messages, and has logged any loss of history before its term. */
    public boolean canExchangeMessages() {
        return replica.isServing() && replica.getState().hasMessages() && !replica.isAwaitingGeneration();
    }

    /** Examines the orphans at {@code destinationShard}, and then restarts the pair's stream. Only a serving leader does so. */
    public void reviewPair(int destinationShard) {
        LeaderService service = replica.getService();
        if (service != null) {
            service.dataLoss.reviewPair(destinationShard);
        }
    }

    /** Sets what runs after each apply on the event loop, which may have sent messages. */
    public void setSendListener(@Nullable Runnable listener) {
        replica.getApplyDriver().setSendListener(listener);
    }

    /** Returns the message commands that join the leader's next entry. Requires {@link #canExchangeMessages}. */
    public MessageCommands openMessageCommands() {
        return Objects.requireNonNull(replica.getService()).proposals.getMessageCommands();
    }

    /**
     * Proposes the message commands that no entry has taken yet. Returns false instead if they should wait for one.
     *
     * @param retryNanos the longest time until the next call
     */
    public boolean tryProposeMessageCommands(long retryNanos) {
        LeaderService service = replica.getService();
        if (service != null && service.proposals.shouldMessagesWait(retryNanos)) {
            return false;
        }
        if (service != null && service.proposals.requestMessageEntry()) {
            replica.requestFlush();
        }
        return true;
    }

    public long getCommitLatencyNanos() {
        LeaderService service = replica.getService();
        return service == null ? 0 : service.proposals.getCommitLatencyNanos();
    }

    public long getUnappliedMessageBytes() {
        LeaderService service = replica.getService();
        return service == null ? 0 : service.proposals.getUnappliedMessageBytes();
    }
}
