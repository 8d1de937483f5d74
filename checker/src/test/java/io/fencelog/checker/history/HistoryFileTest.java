package io.fencelog.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.checker.HistoryChecker;
import io.fencelog.checker.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    private final Path file;

    HistoryFileTest(@TempDir Path directory) {
        file = directory.resolve("history");
    }

    @Test
    void readsBackEveryEventType() throws IOException {
        RequestKey key = new RequestKey("c".repeat(64), 3, 2, Long.MAX_VALUE);
        Operation operation = new Operation(Operation.Kind.CREDIT, 4, 5, 6, 7, Integer.MIN_VALUE);
        Answer answer = Answer.of(8, Answer.Result.CREDIT_OUT_OF_ORDER, 9);
        List<Event> events = List.of(
                new Event.Write(key, Long.MIN_VALUE, operation, 10, 11, answer),
                new Event.Resolve(key, 1, 2, Answer.NEVER),
                new Event.Read(1, 2, 3, 4, 5),
                new Event.NodeRead(1, 2, 3, 4, true),
                new Event.Delivery(key, 1, 2, 3, -4),
                new Event.SubscriptionEnd(1, 2, 3),
                new Event.Logged(
                        key,
                        new Operation(
                                Operation.Kind.TRANSFER,
                                1,
                                2,
                                7,
                                0,
                                0,
                                new Operation.Details(
                                        "EUR", List.of(new Operation.Leg(2, 3), new Operation.Leg(5, 4)), 77)),
                        new Answer(Answer.State.COMMITTED, 8, Answer.Result.OK, List.of(6L, 1L))),
                new Event.InitialCurrencyBalance(1, 2, "EUR", 3),
                new Event.FinalCurrencyBalance(1, 2, "EUR", -4),
                new Event.InitialBalance(1, 2, 3),
                new Event.FinalBalance(1, 2, 4),
                new Event.ShardStart(1, List.of(2, 3), 4, 5),
                new Event.ShardEnd(1, 2, 3, 4),
                new Event.CreditRange(1, 2, 3, 4),
                new Event.AuditViolation("text"),
                new Event.StatusProbe(1, 2, 3, false),
                new Event.NodeFault(1, FaultEffect.IMPAIRED, 2, 3, 4, 5));
        assertThat(events).hasSameSizeAs(EventCodec.ALL);
        writeEvents(events);
        try (HistoryFileReader reader = new HistoryFileReader(file)) {
            events.forEach(event ->
                    assertThat(reader.readAll(event.shard(), event.getClass())).isEqualTo(List.of(event)));
            assertThat(reader.getShards()).containsExactly(1, 3);
        }
    }

    @Test
    void keepsEventsOfAllThreadsAcrossSpills() throws IOException {
        int eventCount = 100_000;
        try (HistoryFileWriter writer = new HistoryFileWriter(file)) {
            CompletableFuture<Void> producers = CompletableFuture.runAsync(() -> IntStream.range(0, eventCount)
                    .parallel()
                    .forEach(account -> writer.add(new Event.FinalBalance(0, account, 1))));
            while (!producers.isDone()) {
                writer.spill(0);
            }
        }
        try (HistoryFileReader reader = new HistoryFileReader(file)) {
            assertThat(reader.readAll(0, Event.FinalBalance.class).stream()
                            .mapToLong(Event.FinalBalance::account)
                            .sorted()
                            .toArray())
                    .isEqualTo(LongStream.range(0, eventCount).toArray());
        }
    }

    @Test
    void rejectsEveryTruncation() throws IOException {
        byte[] bytes = writeEvents(List.of(new Event.ShardStart(0, List.of(1), 0, 0)));
        for (int length = 0; length < bytes.length; length++) {
            Files.write(file, Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> HistoryChecker.checkFile(file))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining(file.toString());
        }
    }

    @Test
    void rejectsBitFlipInEveryByte() throws IOException {
        byte[] bytes = writeEvents(List.of(new Event.ShardStart(0, List.of(1), 0, 0), new Event.ShardEnd(0, 0, 0, 0)));
        assertThat(HistoryChecker.checkFile(file).isPassed()).isTrue();
        for (int index = 0; index < bytes.length; index++) {
            byte[] damaged = bytes.clone();
            damaged[index] ^= 1;
            Files.write(file, damaged);
            assertThatThrownBy(() -> HistoryChecker.checkFile(file), "index=%d", index)
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void failsHistoryWithoutFinalLog() throws IOException {
        writeEvents(List.of(new Event.ShardStart(0, List.of(1), 0, 0)));
        assertThat(HistoryChecker.checkFile(file).violationCounts()).containsOnlyKeys(Promise.DURABILITY);
    }

    private byte[] writeEvents(List<Event> events) throws IOException {
        try (HistoryFileWriter writer = new HistoryFileWriter(file)) {
            events.forEach(writer::add);
        }
        return Files.readAllBytes(file);
    }
}
