package io.fencelog.harness.chaos;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.workload.Transfer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;

/** A stateless transfer engine in its own JVM. It appends what its caller passes it, and never answers. */
public final class EngineProcess implements AutoCloseable {
    private static final int READY = 0;

    private final Process process;

    /** Blocks until the engine is connected. */
    EngineProcess(String servers) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:TieredStopAtLevel=1",
                EngineProcess.class.getName(),
                servers);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        if (process.getInputStream().read() != READY) {
            close();
            throw new IOException("the engine process did not connect to servers=" + servers);
        }
    }

    /** Takes the servers. Each line of standard input has an idempotency key, then a record's key and payload in base64. */
    public static void main(String[] arguments) {
        try (FencelogTransport transport =
                FencelogClient.builder().servers(arguments[0]).connectTransport()) {
            System.out.write(READY);
            System.out.flush();
            Base64.Decoder decoder = Base64.getDecoder();
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII))
                    .lines()
                    .map(line -> line.split(" ", -1))
                    .forEach(fields -> transport
                            .append(decoder.decode(fields[1]), decoder.decode(fields[2]), fields[0])
                            .join());
        }
    }

    void sendTransfer(String idempotencyKey, Transfer transfer) throws IOException {
        Base64.Encoder encoder = Base64.getEncoder();
        String line = idempotencyKey + " " + encoder.encodeToString(transfer.key()) + " "
                + encoder.encodeToString(transfer.payload()) + "\n";
        process.getOutputStream().write(line.getBytes(StandardCharsets.US_ASCII));
        process.getOutputStream().flush();
    }

    /** Sends SIGKILL, and waits until the process has ended. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
