package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.disk.RestoreTool;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.StorageExecutors;
import io.fencelog.storage.segment.SyncPoint;
import io.fencelog.storage.wal.WalFiles;
import io.fencelog.storage.wal.WalRecord;
import io.fencelog.storage.wal.WalWriter;
import io.fencelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens directories of format 2, which have a fingerprint and no marker file. */
class FormatUpgradeTest {
    @ParameterizedTest
    @CsvSource({"0,true,INTACT", "1,true,INTACT", "0,false,COPIED", "1,false,COPIED"})
    void fingerprintDecidesThroughCrashAtEveryPointOfUpgrade(int copy, boolean isOriginal, DiskTrust expected)
            throws IOException {
        MemoryDisk disk = createFormat2Directory(copy);
        for (int seed = 0; seed < 10; seed++) {
            boolean hasCrashed = true;
            for (int crashPoint = 0; hasCrashed; crashPoint++) {
                StorageFixture node = new StorageFixture(disk.copy(isOriginal), seed);
                hasCrashed = node.crashesAt(crashPoint, node::start);
                node.disk.crash(node.random);
                node.start();
                node.disk.crash(node.random);
                node.disk.changePermissions();

                assertThat(node.start().hardState().trust()).isEqualTo(expected);
                assertThat(Identity.readRequired(node.disk).formatVersion()).isEqualTo(Identity.FORMAT_VERSION);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void restoreOverUpgradedDirectoryIsEvident(RestoreTool tool) throws IOException {
        StorageFixture node = new StorageFixture(createFormat2Directory(1), 0);
        MemoryDisk backup = node.disk.copy(false);
        node.start();
        node.disk.killProcess();

        tool.restore(backup, node.disk);

        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.COPIED);
    }

    @Test
    void markedDirectoryOpensAsCopy() throws IOException {
        StorageFixture node = new StorageFixture(createFormat2Directory(1), 0);

        UnsafeRecovery.markAsCopied(node.disk);

        assertThat(node.start().hardState().trust()).isEqualTo(DiskTrust.COPIED);
    }

    private static MemoryDisk createFormat2Directory(int fingerprintedCopy) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        Identity identity = new Identity(StorageFixture.CLUSTER_ID, StorageFixture.NODE_ID, 1, 7, 2);
        identity.write(disk, 0);
        identity.write(disk, 1);
        Executor unused = task -> {};
        StorageContext context = new StorageContext(
                disk,
                StorageFixture.OPTIONS,
                new StorageExecutors(unused, unused, unused, unused, unused),
                new StorageFixture(disk, 0),
                FileHeader.of(identity.clusterId()),
                1);
        WalFiles files = new WalFiles(disk, context.fileIds, context.openFiles, context.options);
        WalWriter writer = new WalWriter(
                files,
                new DirectoryScan(disk, identity).layout,
                identity.getFrameFormat(),
                1,
                context.options,
                context.time,
                context.scheduler.commits);
        WriteAheadLog wal = new WriteAheadLog(writer, context.walWriter, context.time, name -> {});
        Manifest manifest = new Manifest(
                context.fileIds.allocateId(), new HardState(1, 1, DiskTrust.INTACT), 0, SyncPoint.EMPTY, 0);
        wal.append(WalRecord.ofBytes(WalRecord.Type.RESET, 0, manifest.encode()));
        wal.append(WalRecord.ofNumber(
                WalRecord.Type.BOOT,
                fingerprintedCopy,
                disk.readInodeStatus(Identity.getFileName(fingerprintedCopy)).changedNanos()));
        wal.append(
                WalRecord.ofNumber(WalRecord.Type.RELEASE, 0, wal.getProgress().headSequence()));
        wal.flushAtStartup();
        return disk;
    }
}
