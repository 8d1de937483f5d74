package io.fencelog.api;

import java.util.Optional;
import java.util.Set;

/**
 * For a {@link StateMachine} that changes with the releases of the server, such as one whose clients relayed messages between shards
 * before release 0.4.0. A machine that has overridden
 * one of these methods must keep doing so, because a replay calls them again. A new machine needs none of them.
 */
public interface MigrationHooks {
    /** Returns {@code machine} if it implements this interface, and otherwise the defaults. */
    static MigrationHooks of(StateMachine machine) {
        return machine instanceof MigrationHooks hooks ? hooks : new MigrationHooks() {};
    }

    /**
     * Returns the machine version that a shard has from the entry that raises it to {@code replicatedFormat}, without waiting for
     * every replica's support. That is safe only for a machine that ships with the server, whose jar is never older than the format.
     */
    default int getMinimumVersion(int replicatedFormat) {
        return 1;
    }

    /** Returns the consumers that a new shard registers at offset 0, so that no trim deletes a record they need. */
    default Set<String> getInitialConsumers() {
        return Set.of();
    }

    /** Returns the consumers whose checkpoints a shard drops at the entry from which it can send messages. */
    default Set<String> getRetiredConsumers() {
        return Set.of();
    }

    /** Called once on every replica, at the entry from which {@link RecordView#canSendMessages} holds. It may change state. */
    default void onMessagesEnabled() {}

    /**
     * Returns how many messages to {@code destinationShard} this machine numbered by its own means. Called once, when {@link
     * RecordView#canSendMessages} becomes true. Pair numbers continue from it, and those that the destination lacks come from
     * {@link StateMachine#recoverMessages}.
     */
    default long getInitialSentCount(int destinationShard) {
        return 0;
    }

    /** Returns how many of the {@link #getInitialSentCount} messages of {@code sourceShard} this machine has applied. */
    default long getInitialReceivedCount(int sourceShard) {
        return 0;
    }

    /** Returns the request ID, in generation 0, of the message that a client's {@code record} has applied, without using state. */
    default Optional<RequestId> findRelayedMessage(LogRecord record) {
        return Optional.empty();
    }
}
