package io.fencelog.replica.core;

import io.fencelog.protocol.Reply;
import java.util.function.Consumer;

/** Times the consecutive stages of one append. It reads its own clock, and no decision depends on it. */
public interface StageTimer {
    /** The timer of every call that is not sampled. */
    StageTimer NONE = stage -> {};

    /** Records the time since the previous stage ended, or since this timer started. */
    void endStage(Stage stage);

    /** Returns a callback that ends {@code stage}, and then runs {@code callback}. */
    default Consumer<Reply> endStageAtReply(Stage stage, Consumer<Reply> callback) {
        if (this == NONE) {
            return callback;
        }
        return reply -> {
            endStage(stage);
            callback.accept(reply);
        };
    }

    /** What an append waits for inside the cluster. */
    enum Stage {
        /** On the node that the client called: from the call's arrival until it has a turn and a budget. */
        QUEUE,
        /** On that node: from then until the reply. It includes any forwarding, and all of the following stages. */
        EXECUTION,
        /** On the leader: from receiving the append until it is applied. It includes its lookup and the next two stages. */
        COMMIT,
        /** From the end of the lookup until the append is in a log entry. */
        PROPOSAL,
        /** From then until a majority has stored the entry, and the leader has applied it. */
        REPLICATION,
        /** From then until a majority has computed the same result. */
        CONFIRMATION
    }
}
