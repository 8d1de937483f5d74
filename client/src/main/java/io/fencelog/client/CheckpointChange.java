package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.function.Consumer;

/**
 * One call that saves or deletes a checkpoint, on the I/O thread. It reads first, so that an attempt which is delayed
 * beyond the call cannot undo a later change.
 */
record CheckpointChange(ClientCore core, int shard, String consumer, long offset, Consumer<Reply> callback) {
    void start() {
        core.call(shard, new Request.Describe(), reply -> {
            if (reply instanceof Reply.ShardInfo info) {
                sendChange(info.readIndex());
            } else {
                callback.accept(reply);
            }
        });
    }

    /** A refused deletion does not start again: its own earlier attempt may have preceded the new registration. */
    private void sendChange(long readIndex) {
        Command.SetCheckpoint change = new Command.SetCheckpoint(consumer, offset, readIndex);
        core.call(shard, change, reply -> {
            if (!change.isDeletion() && reply instanceof Reply.Failure failure && failure.code() == ErrorCode.FENCED) {
                start();
            } else {
                callback.accept(reply);
            }
        });
    }
}
