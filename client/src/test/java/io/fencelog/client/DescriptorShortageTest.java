package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DescriptorShortageTest {
    private static final byte[] KEY = {1};

    /** Covers three rounds of dialing the configured servers. */
    private static final int SHORTAGE_MILLIS = 1500;

    @Test
    void transportSurvivesAShortageDuringAnOutage() throws Exception {
        AcknowledgingNode node = new AcknowledgingNode(1);
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 512 && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Application.class.getName(),
                        node.getAddress())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            // The first outage has no shortage, so that the application loads its classes.
            for (int round = 0; round < 2; round++) {
                assertThat(output.readLine()).isEqualTo("Committed");
                node.close();
                process.getOutputStream().write(round);
                process.getOutputStream().flush();
                assertThat(output.readLine()).isEqualTo("released");
                node = new AcknowledgingNode(1, "127.0.0.1", new InetSocketAddress(NetUtil.LOCALHOST4, node.getPort()));
            }
            assertThat(output.readLine()).isEqualTo("Committed");
        } finally {
            process.destroyForcibly();
            node.close();
        }
    }

    /** Appends before each byte of standard input. A byte other than 0 makes it use up its file descriptors for a time. */
    static final class Application {
        private Application() {}

        public static void main(String[] arguments) throws Exception {
            FencelogTransport transport = FencelogClient.builder()
                    .servers(arguments[0])
                    .deadline(Duration.ofMinutes(1))
                    .connectTransport();
            for (int input = 0; input >= 0; ) {
                System.out.println(
                        transport.append(KEY, KEY, "record-1").join().getClass().getSimpleName());
                input = System.in.read();
                List<FileInputStream> files = new ArrayList<>();
                for (int elapsedMillis = 0; elapsedMillis < SHORTAGE_MILLIS; elapsedMillis += 10) {
                    if (input > 0) {
                        openRemainingDescriptors(files);
                    }
                    Thread.sleep(10);
                }
                for (FileInputStream file : files) {
                    file.close();
                }
                System.out.println("released");
            }
        }

        private static void openRemainingDescriptors(List<FileInputStream> files) {
            try {
                while (true) {
                    files.add(new FileInputStream("/dev/null"));
                }
            } catch (FileNotFoundException expected) {
                // No descriptor remains.
            }
        }
    }
}
