package io.fencelog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationDurabilityTest {
    @Test
    void syncsTheListBeforeItsRenameAndThenItsDirectory(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(directory, "test-ca", Duration.ofDays(1));
        Path recordingFile = directory.resolve("fsyncs.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            authority.revokeCertificate(BigInteger.TEN);
            recording.stop();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event ->
                                Path.of(String.valueOf(event.getString("path"))).normalize())
                        .filter(path -> path.startsWith(directory)))
                .containsExactly(Path.of(authority.getOwnFiles().crl() + ".tmp"), directory);
    }
}
