package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.TimeSource;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.storage.disk.RestoreTool;
import io.fencelog.storage.disk.UncachedFiles;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.StorageExecutors;
import io.fencelog.storage.file.StorageOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Uses the real file system. */
class LocalDirectoryTest {
    private static final HardState TRUSTED = new HardState(1, 1, DiskTrust.INTACT);

    @TempDir
    Path directory;

    @BeforeEach
    void createDirectory() throws IOException {
        try (DiskStorage storage = DiskStorage.openOffline(new LocalDisk(directory), "east", 1)) {
            storage.createShard(0).saveHardState(TRUSTED);
        }
    }

    @Test
    void refusesOtherClusterAndOtherNode() throws IOException {
        assertThatThrownBy(() -> DiskStorage.openOffline(new LocalDisk(directory), "west", 1))
                .hasMessageContaining("expected clusterId=west, found east");
        assertThatThrownBy(() -> DiskStorage.openOffline(new LocalDisk(directory), "east", 2))
                .hasMessageContaining("expected nodeId=2, found 1");
        assertThat(recoverLog(directory, entry -> {}).hardState()).isEqualTo(TRUSTED);
    }

    @Test
    void refusesOtherFormatVersion() throws IOException {
        Path identity = directory.resolve("identity_0");
        byte[] bytes = Files.readAllBytes(identity);
        LittleEndian.putInt(bytes, FileHeader.VERSION_FIELD, 7);
        LittleEndian.putInt(
                bytes, bytes.length - 4, FileBytes.computeChecksum(ByteBuffer.wrap(bytes), 0, bytes.length - 4));
        Files.write(identity, bytes);
        assertThatThrownBy(() -> recoverLog(directory, entry -> {}))
                .hasMessageContaining("expected formatVersion=1..6, found 7");
    }

    @Test
    void refusesLockedDirectory() throws IOException {
        try (Closeable unused = new LocalDisk(directory).lock()) {
            assertThatThrownBy(() -> recoverLog(directory, entry -> {})).hasMessageContaining("is locked");
        }
    }

    @Test
    void recognizesCopyButNotMove(@TempDir Path other) throws IOException {
        Path copy = Files.createDirectory(other.resolve("copy"));
        for (String name : new LocalDisk(directory).listFiles()) {
            Files.copy(directory.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        assertThat(recoverLog(copy, entry -> {}).hardState().trust()).isEqualTo(DiskTrust.COPIED);
        assertThat(recoverLog(Files.move(directory, other.resolve("moved")), entry -> {})
                        .hardState())
                .isEqualTo(TRUSTED);
    }

    @ParameterizedTest
    @EnumSource
    void recognizesRestoreOverDirectory(RestoreTool tool, @TempDir Path backup) throws Exception {
        assumeTrue(
                Boolean.getBoolean("fencelog.externalPrograms")
                        || !tool.getShellCommand().startsWith("rsync"),
                "rsync runs only with fencelog.externalPrograms=true");
        // rsync compares modification times in whole seconds.
        runShell("touch -d yesterday \"$0\"/identity_* \"$0\"/wal* && cp -a \"$0\"/. \"$1\"", directory, backup);
        try (DiskStorage storage = DiskStorage.openOffline(new LocalDisk(directory), "east", 1)) {
            storage.getShards()
                    .get(0)
                    .appendEntry(TestEntries.createApplied(1, 1).entry());
        }

        runShell(tool.getShellCommand(), backup, directory);

        ShardStore.RecoveredLog log = recoverLog(directory, entry -> {});
        assertThat(log.hardState().trust()).isEqualTo(DiskTrust.COPIED);
        assertThat(log.tail()).isEmpty();
    }

    @Test
    void changedPermissionsOwnerAndLinkCountKeepTrust(@TempDir Path links) throws Exception {
        runShell("chmod -R a+rw \"$0\" && chown -R \"$(id -u)\" \"$0\" && cp -al \"$0\"/. \"$1\"", directory, links);

        assertThat(recoverLog(directory, entry -> {}).hardState()).isEqualTo(TRUSTED);
        assertOwnerOnly(directory);
    }

    @Test
    void createsDirectoryAndFilesForOwnerOnly(@TempDir Path parent) throws IOException {
        LocalDisk disk = new LocalDisk(parent.resolve("data"));
        disk.lock().close();
        disk.open("file", Disk.Mode.WRITE).close();

        assertOwnerOnly(parent.resolve("data"));
    }

    @Test
    void ignoresForeignNamesThatResembleDataFiles() throws IOException {
        List<Path> foreignPaths = List.of(
                Files.createDirectory(directory.resolve("archive_20260101")),
                Files.createDirectory(directory.resolve("wal_20260101120000")),
                Files.writeString(directory.resolve("archive_20260102"), "notes"),
                Files.writeString(directory.resolve("snapshot_2026_01_01"), "notes"),
                Files.writeString(directory.resolve("snapshot_2026_11_11"), "notes"));

        try (DiskStorage storage = DiskStorage.openOffline(new LocalDisk(directory), "east", 1)) {
            storage.finishOfflineWork();
        }

        assertThat(recoverLog(directory, entry -> {}).hardState()).isEqualTo(TRUSTED);
        assertThat(foreignPaths).allMatch(Files::exists);
    }

    @Test
    void uncachedReadsReturnAnyRange() throws IOException {
        byte[] bytes = TestEntries.createBytes(1, 5 * Disk.PAGE_BYTES + 100);
        Files.write(directory.resolve("file"), bytes);
        try (DiskFile file = new UncachedFiles(new LocalDisk(directory), 2 * Disk.PAGE_BYTES).openForReading("file")) {
            for (int position : List.of(0, 4095, 10, 4096, bytes.length - 1, bytes.length)) {
                for (int length : List.of(1, 4096, 9000, 30_000)) {
                    ByteBuffer range = ByteBuffer.allocate(length);
                    file.read(range, position);
                    assertThat(range.flip())
                            .isEqualTo(ByteBuffer.wrap(bytes, position, Math.min(length, bytes.length - position)));
                }
            }
        }
    }

    @Test
    void closeMakesWritesFromRealThreadsDurable() throws Exception {
        List<ExecutorService> threads =
                Stream.generate(Executors::newSingleThreadExecutor).limit(5).toList();
        StorageExecutors executors =
                new StorageExecutors(threads.get(0), threads.get(1), threads.get(2), threads.get(3), threads.get(4));
        List<LogEntry> written = new ArrayList<>();
        try (DiskStorage storage = DiskStorage.open(
                new LocalDisk(directory), "east", 1, StorageOptions.forHeap(0), executors, TimeSource.SYSTEM)) {
            ShardStore store = storage.getShards().get(0);
            store.recover((base, state) -> {}, entry -> {});
            for (int index = 1; index <= 400; index++) {
                AppliedEntry applied = TestEntries.createApplied(index, 1, index % 10 == 1 ? 430_000 : 100);
                written.add(applied.entry());
                threads.get(0)
                        .submit(() -> {
                            store.appendEntry(applied.entry());
                            store.appendApplied(applied);
                            storage.tick();
                        })
                        .get();
            }
            threads.get(0)
                    .submit(() -> {
                        storage.close();
                        return null;
                    })
                    .get();
        } finally {
            threads.forEach(ExecutorService::shutdown);
        }
        List<LogEntry> recovered = new ArrayList<>();
        List<LogEntry> tail = recoverLog(directory, recovered::add).tail();
        recovered.addAll(tail);
        assertThat(recovered)
                .map(TestEntries::describeEntry)
                .isEqualTo(written.stream().map(TestEntries::describeEntry).toList());
    }

    private static ShardStore.RecoveredLog recoverLog(Path path, Consumer<LogEntry> replay) throws IOException {
        try (DiskStorage storage = DiskStorage.openOffline(new LocalDisk(path), "east", 1)) {
            return storage.getShards().get(0).recover((base, state) -> {}, applied -> replay.accept(applied.entry()));
        }
    }

    private static void assertOwnerOnly(Path path) throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                .isEqualTo("rwx------");
        try (Stream<Path> files = Files.list(path)) {
            for (Path file : files.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .isEqualTo("rw-------");
            }
        }
    }

    private static void runShell(String command, Path first, Path second) throws Exception {
        Process process = new ProcessBuilder("sh", "-c", command, first.toString(), second.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
