package io.fencelog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.state.AbandonedRecords;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.DirectoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

class BackupFuzzTest {
    private static final long INSTANCE_ID = 7;

    @FuzzTest(maxDuration = "30s")
    void parsesOnlyCanonicalNames(FuzzedDataProvider input) {
        String name = input.pickValue(BackupFile.Kind.values()).getPrefix() + input.consumeRemainingAsString();
        BackupFile.parseName(name).ifPresent(file -> assertThat(file).hasToString(name));
    }

    @FuzzTest(maxDuration = "30s")
    void decodesChangedManifestOrReportsDamage(FuzzedDataProvider input) {
        ClusterMetadata metadata =
                Placement.createInitial("fuzz", 1, 1, "log", List.of(new NodeInfo(1, "host", 1, 2, 3, "", false)));
        byte[] valid = new BackupManifest(
                        1,
                        2,
                        metadata,
                        List.of(new BackupManifest.ShardCut(0, 9, 0, 5, 3, 2, 4, 5, AbandonedRecords.NONE, 0)),
                        true,
                        List.of(0L),
                        List.of())
                .encode();
        try {
            BackupManifest manifest = BackupManifest.decode(changeBytes(valid, input));
            assertThat(manifest.cuts()).hasSize(manifest.metadata().shardCount());
        } catch (DamagedFileException e) {
            assertThat(e).hasMessageStartingWith("the manifest is malformed");
        }
    }

    @FuzzTest(maxDuration = "30s")
    void readsFileOnlyIfUnchanged(FuzzedDataProvider input) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        BackupDirectory directory =
                BackupTarget.prepareDirectory(new DirectoryStore(disk), INSTANCE_ID, 1, BackupCheckpoints.NO_OWNER);
        BackupFileWriter writer = directory.startFile(BackupFile.Kind.STATE);
        writer.appendFrame(new byte[20]);
        writer.appendFrame(new byte[3]);
        BackupFile name = writer.finishFile(0L, 0L, 1L);
        byte[] valid = new byte[(int) name.fileBytes()];
        byte[] changed;
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.read(ByteBuffer.wrap(valid), 0);
            changed = changeBytes(valid, input);
            file.write(ByteBuffer.wrap(changed), 0);
            file.truncate(changed.length);
        }
        List<byte[]> frames = new ArrayList<>();
        if (Arrays.equals(changed, valid)) {
            directory.readFrames(name, frames::add);
            assertThat(frames).containsExactly(new byte[20], new byte[3]);
        } else {
            assertThatThrownBy(() -> directory.readFrames(name, frames::add))
                    .isInstanceOf(BackupException.class)
                    .hasMessageContaining(name.toString());
        }
    }

    @FuzzTest(maxDuration = "30s")
    void decodesRequestOrRefusesIt(byte[] bytes) {
        try {
            assertThat(BackupLayouts.encode(BackupLayouts.decode(BackupRequest.class, bytes)))
                    .hasSameSizeAs(bytes);
        } catch (IllegalArgumentException e) {
            assertThat(e.getMessage()).containsAnyOf("type=", "bodyLength");
        }
    }

    /** Changes the length, or up to four consecutive bytes, which CRC32C always detects. */
    private static byte[] changeBytes(byte[] valid, FuzzedDataProvider input) {
        if (input.consumeBoolean()) {
            return Arrays.copyOf(valid, input.consumeInt(0, valid.length + 64));
        }
        byte[] changed = valid.clone();
        int index = input.consumeInt(0, valid.length - Integer.BYTES);
        LittleEndian.putInt(changed, index, LittleEndian.getInt(valid, index) ^ input.consumeInt());
        return changed;
    }
}
