package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyTransfer;
import java.io.IOException;

/** A node with one replica, whose key index the tests fill, restart and search. */
abstract class KeyStorageTestBase {
    static final long FIRST_MILLIS = 1_700_000_000_000L;

    final StorageFixture node = StorageFixture.createWithEntries(3);

    KeyStorageTestBase() throws IOException {}

    final KeyIndex getIndex() {
        return node.getStore().getKeyIndex();
    }

    final void restart(int snapshotKeyCount) throws IOException {
        node.start();
        getIndex().recover(snapshotKeyCount);
        getIndex().finishReplay();
    }

    /** Cuts the power at each write of the background work on a copy of the disk in turn, and runs {@code check} after each restart. */
    final void crashAtEachWrite(int snapshotKeyCount, Runnable check) throws IOException {
        MemoryDisk original = node.disk.copy(true);
        int crashPoint = 0;
        for (boolean crashed = true; crashed; crashPoint++) {
            node.disk = original.copy(true);
            restart(snapshotKeyCount);
            crashed = node.crashesAt(crashPoint, () -> node.runMillis(2000));
            node.disk.crash(node.random);
            restart(snapshotKeyCount);
            check.run();
        }
        assertThat(crashPoint).isGreaterThan(15);
    }

    /** Restarts on a copy of {@code original} with one flipped bit, for which an inspection must blame only the file {@code name}. */
    final void restartWithDamage(MemoryDisk original, String name, int position, int snapshotKeyCount)
            throws IOException {
        node.disk = original.copy(true);
        node.disk.flipBit(name, (long) Byte.SIZE * position);
        assertThat(DirectoryInspector.inspectDirectory(node.disk).damage())
                .singleElement()
                .asString()
                .startsWith(name);
        restart(snapshotKeyCount);
    }

    /** Returns the chunk that {@code receiver} needs next. */
    static byte[] exportNextChunk(StorageFixture donor, KeyTransfer receiver) {
        return donor.awaitResult(callback -> donor.getStore()
                .getKeyIndex()
                .getTransfer()
                .exportChunk(receiver.findNextCursor(0), (bytes, next) -> callback.accept(bytes)));
    }
}
