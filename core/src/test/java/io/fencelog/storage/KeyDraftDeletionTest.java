package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.keys.KeyIndex;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyDraftDeletionTest {
    /** The positions in {@code StorageExecutors} of all but the snapshot writer. */
    private static final List<Integer> RUNNING_EXECUTORS = List.of(0, 1, 2, 4);

    @Test
    void replicaIsDeletedWhileTheLastChunkOfARunWaitsForTheWriter() throws IOException {
        StorageFixture node = StorageFixture.createWithEntries(3);
        node.runMillis(1000);
        KeyIndex index = node.getStore().getKeyIndex();
        index.skipTo(2);
        KeyId lastId = new KeyId(0, 1, 1);
        byte[] first = new KeyChunk(new KeyCursor(0, 2, KeyId.MIN), lastId, false, 0, new byte[0]).encode();
        byte[] last = new KeyChunk(new KeyCursor(0, 2, lastId), lastId, true, 0, new byte[0]).encode();
        assertThat(node.<Boolean>awaitResult(callback -> index.getTransfer().importChunk(first, callback)))
                .isTrue();
        index.getTransfer().importChunk(last, isStored -> {});

        node.storage.deleteShard(0);
        for (int tickCount = 0; tickCount < 200; tickCount++) {
            RUNNING_EXECUTORS.forEach(node::runTask);
            node.tick(5);
        }
        assertThat(node.listFiles("open_")).isEmpty();
        node.runMillis(1000);

        assertThat(node.listFiles("key")).isEmpty();
    }
}
