package io.fencelog.client;

import io.fencelog.client.core.ClientCore;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TimeSource;
import java.util.function.Consumer;

/**
 * One call that trims a shard or changes a checkpoint, on the I/O thread. It reads first, so that an attempt which is
 * delayed beyond the call can neither undo a later change nor delete records that were appended or released later.
 */
record RetentionCall(ClientCore core, int shard, Consumer<Reply> callback) {
    void trimShard(long beforeOffset) {
        readAndCheckOffset(
                "beforeOffset",
                beforeOffset,
                Generation.UNSPECIFIED,
                TimeSource.SYSTEM.getMonotonicMillis(),
                info -> core.call(
                        shard,
                        new Command.Trim(Math.min(beforeOffset, info.getTrimLimit()), info.generation()),
                        callback));
    }

    /** The deadline of the read counts from {@code startMillis}. A failure goes to {@code callback}. */
    void readAndCheckOffset(
            String field, long offset, long generation, long startMillis, Consumer<Reply.ShardInfo> onValid) {
        core.call(shard, new Request.Describe(), startMillis, reply -> {
            if (!(reply instanceof Reply.ShardInfo info)) {
                callback.accept(reply);
                return;
            }
            Reply.Failure refusal = info.findOffsetRefusal(field, offset, generation);
            if (refusal != null) {
                callback.accept(refusal);
            } else {
                onValid.accept(info);
            }
        });
    }
}
