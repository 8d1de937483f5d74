package io.fencelog.harness.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFilesTest {
    @Test
    void findsATransferWhoseZerosTheCompressionOmitted(@TempDir Path directory) throws IOException {
        byte[] payload = new byte[128];
        for (int index = 0; index < payload.length; index++) {
            payload[index] = (byte) (index == 76 || index == 77 ? 0 : index);
        }
        Path file = directory.resolve(
                FileName.of(FileName.Kind.RESERVE_WAL, 1L << Integer.SIZE).toString());
        Files.write(file, Arrays.copyOfRange(payload, 78, payload.length));

        Transfer transfer = new Transfer(1, 1, 2, 1, new byte[0], payload);

        assertThat(new DataFiles(directory).findTransfer(transfer, FileName.Kind.RESERVE_WAL))
                .containsExactly(new DataFiles.Position(file, 0));
    }
}
