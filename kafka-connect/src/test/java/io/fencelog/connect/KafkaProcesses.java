package io.fencelog.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.server.config.PortReservation;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** One broker, and a distributed Connect worker that has the connector only in its plugin path. Their logs stay in {@code target}. */
final class KafkaProcesses implements AutoCloseable {
    private final Path directory;
    private final PortReservation ports = PortReservation.reserveBlocks(1);
    private final List<Process> processes = new ArrayList<>();

    KafkaProcesses(Path directory) throws IOException {
        this.directory = directory;
    }

    String getBootstrapServer() {
        return "127.0.0.1:" + ports.getBasePort();
    }

    URI getWorkerUri() {
        return URI.create("http://127.0.0.1:" + (ports.getBasePort() + 2));
    }

    void startBroker() throws IOException, InterruptedException {
        String file = writeFile("broker.properties", """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%s
                num.partitions=3
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                group.initial.rebalance.delay.ms=0
                """.formatted(
                        getBootstrapServer(), ports.getBasePort() + 1, directory.resolve("broker")));
        Process format = startProcess(
                "kafka.tools.StorageTool", "format", "--cluster-id=" + Uuid.randomUuid(), "--config", file);
        assertThat(format.waitFor()).as("the exit code of the format").isZero();
        startProcess("kafka.Kafka", file);
    }

    Process startWorker() throws IOException {
        return startProcess(
                "org.apache.kafka.connect.cli.ConnectDistributed", writeFile("worker.properties", """
                bootstrap.servers=%s
                listeners=%s
                plugin.path=%s
                plugin.discovery=service_load
                group.id=workers
                exactly.once.source.support=enabled
                session.timeout.ms=6000
                heartbeat.interval.ms=1000
                scheduled.rebalance.max.delay.ms=0
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter.schemas.enable=false
                config.storage.topic=configs
                config.storage.replication.factor=1
                offset.storage.topic=offsets
                offset.storage.partitions=1
                offset.storage.replication.factor=1
                status.storage.topic=statuses
                status.storage.partitions=1
                status.storage.replication.factor=1
                """.formatted(
                                getBootstrapServer(),
                                getWorkerUri(),
                                Path.of("target/plugins").toAbsolutePath())));
    }

    @Override
    public void close() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        ports.close();
    }

    private String writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text).toString();
    }

    private Process startProcess(String mainClass, String... arguments) throws IOException {
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> entry.endsWith(".jar")
                        && !Path.of(entry).getFileName().toString().matches("(fencelog|netty|agrona)-.*"))
                .collect(Collectors.joining(File.pathSeparator));
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dlogback.configurationFile=src/test/resources/logback-test.xml",
                "-cp",
                classPath,
                mainClass));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(new File("target", mainClass + ".log")))
                .start();
        processes.add(process);
        return process;
    }
}
