package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.HistoryGap;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** A shard's state and reader over a history in a list, whose reads complete when the test says so. */
final class TestShard {
    final List<AppliedEntry> history = new ArrayList<>();
    final List<HistoryGap> gaps = new ArrayList<>();
    final Queue<Runnable> pendingReads = new ArrayDeque<>();
    ShardState state;
    RecordReader reader;
    private final Map<Long, LogEntry> log = new HashMap<>();
    long lastIndex;
    long timestampMillis;

    /** A record with a text key and payload. */
    record TextRecord(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {
        TextRecord(String key, String payload) {
            this(key.getBytes(StandardCharsets.UTF_8), payload.getBytes(StandardCharsets.UTF_8));
        }
    }

    /** A stateless machine that supports version 2. */
    private record FunctionMachine(Function<RecordView, byte[]> function) implements StateMachine {
        @Override
        public byte[] apply(RecordView record) {
            return function.apply(record);
        }

        @Override
        public byte[] query(byte[] query) {
            return query;
        }

        @Override
        public Snapshot snapshot() {
            return Snapshot.ofLongs(42);
        }

        @Override
        public void restore(InputStream input) throws IOException {
            assertThat(input.readAllBytes()).containsExactly(0, 0, 0, 0, 0, 0, 0, 42);
        }

        @Override
        public int getSupportedVersion() {
            return 2;
        }
    }

    /** Creates a shard whose results are its payloads. */
    TestShard() {
        this(RecordView::copyPayload);
    }

    TestShard(Function<RecordView, byte[]> machine) {
        state = new ShardState(0, 1, new FunctionMachine(machine));
        reader = new RecordReader(state, createStore(), log::get);
    }

    static Command.Append createAppend(SessionId session, long firstSequence, String... payloads) {
        return new Command.Append(RecordBatch.encode(
                session,
                firstSequence,
                Stream.of(payloads).map(payload -> new TextRecord("k", payload)).toList()));
    }

    /** Returns each verdict as {@code STATUS}, or as {@code STATUS offset result} if it has details. */
    static List<String> formatVerdicts(Reply reply) {
        return ((Reply.Verdicts) reply)
                .verdicts().stream()
                        .map(verdict -> verdict.status()
                                + (verdict.offset() < 0
                                        ? ""
                                        : " " + verdict.offset() + " "
                                                + new String(verdict.result(), StandardCharsets.UTF_8)))
                        .toList();
    }

    /** Applies one entry and returns its replies. */
    List<Reply> apply(Command... commands) {
        List<Reply> replies = new ArrayList<>();
        byte[] data = EntryBuilder.encode(timestampMillis, List.of(commands));
        AppliedEntry entry = state.apply(new LogEntry(++lastIndex, 1, LogEntry.Kind.COMMANDS, data), replies);
        history.add(entry);
        log.put(lastIndex, entry.entry());
        reader.add(entry);
        return replies;
    }

    void restore(StateMachine.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        snapshot.writeTo(output);
        state = ShardState.restore(
                0, 1, new FunctionMachine(RecordView::copyPayload), new ByteArrayInputStream(output.toByteArray()));
        reader = new RecordReader(state, createStore(), log::get);
    }

    List<String> getVerdicts(SessionId session, long firstSequence, int count) {
        return formatVerdicts(awaitReply(
                callback -> reader.findVerdicts(session, firstSequence, count, null, new BitSet(), callback)));
    }

    Reply awaitReply(Consumer<Consumer<Reply>> call) {
        List<Reply> replies = new ArrayList<>();
        call.accept(replies::add);
        completeReads();
        assertThat(replies).hasSize(1);
        return replies.get(0);
    }

    void completeReads() {
        while (!pendingReads.isEmpty()) {
            pendingReads.remove().run();
        }
    }

    @SuppressWarnings("unchecked")
    private ShardStore createStore() {
        return (ShardStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ShardStore.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("getGaps")) {
                        return gaps;
                    }
                    long fromOffset = method.getName().equals("readByOffset") ? (long) arguments[0] : 0;
                    List<AppliedEntry> entries = history.stream()
                            .filter(entry -> entry.recordCount() > 0 && entry.getEndOffset() > fromOffset)
                            .toList();
                    pendingReads.add(() -> ((Consumer<List<AppliedEntry>>) arguments[3]).accept(entries));
                    return null;
                });
    }
}
