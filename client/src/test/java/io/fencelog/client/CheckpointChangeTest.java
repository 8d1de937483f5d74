package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose shard changes between every read and the first change that follows. */
class CheckpointChangeTest {
    private final Queue<Request> changes = new ConcurrentLinkedQueue<>();
    private final AcknowledgingNode node = new AcknowledgingNode(1);
    private final FencelogTransport transport =
            FencelogClient.builder().servers(node.getAddress()).connectTransport();

    @BeforeEach
    void fenceTheFirstChange() {
        node.responder = request -> {
            if (request instanceof Command.SetCheckpoint change) {
                changes.add(change);
                if (change.readIndex() == 7) {
                    return new Reply.Failure(ErrorCode.FENCED, "stale");
                }
            }
            return new Reply.ShardInfo(0, 0, new TreeMap<>(), changes.isEmpty() ? 7 : 8);
        };
    }

    @AfterEach
    void closeTransport() {
        transport.close();
        node.close();
    }

    @Test
    void staleDeletionFails() {
        assertThatThrownBy(() -> transport.deleteCheckpoint("audit", 0).join()).hasMessageContaining("stale");

        assertThat(changes).containsOnly(new Command.SetCheckpoint("audit", Command.SetCheckpoint.DELETE, 7, 0));
    }

    @Test
    void staleSaveFails() {
        assertThatThrownBy(() -> transport.setCheckpoint("audit", 0, 0).join()).hasMessageContaining("stale");

        assertThat(changes).containsOnly(new Command.SetCheckpoint("audit", 0, 7, 0));
    }
}
