package io.fencelog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalDiskErrorsTest {
    @ParameterizedTest
    @CsvSource({"No space left on device, true", "Disk quota exceeded, true", "Input/output error, false"})
    void classifiesErrorByErrno(String reason, boolean isFull) {
        IOException error = new FileSystemException("open_0_1_2", null, reason);
        assertThat(LocalDisk.classifyAllocationError("open_0_1_2", error) instanceof DiskFullException)
                .isEqualTo(isFull);
    }

    /** A path below a regular file fails with ENOTDIR, and has no usable space. */
    @Test
    void otherErrorWithoutFreeSpaceIsNoFullDisk(@TempDir Path directory) throws IOException {
        LocalDisk disk =
                new LocalDisk(Files.createFile(directory.resolve("file")).resolve("data"));
        assertThat(disk.getFreeBytes()).isZero();
        assertThatThrownBy(() -> disk.open("open_0_1_2", Disk.Mode.WRITE)).isInstanceOf(FileSystemException.class);
    }

    @Test
    void onlyTheResultOfACallShowsItsFailure(@TempDir Path directory) throws IOException {
        // Both calls set errno to EBADF.
        assertThat(LinuxFiles.invokeCall("isatty", directory, -1)).isZero();
        assertThatThrownBy(() -> LinuxFiles.invokeCall("close", directory, -1)).isInstanceOf(IOException.class);
    }
}
