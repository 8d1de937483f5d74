package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fencelog.api.Limits;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.api.table.LongArena;
import io.fencelog.api.table.LongTable;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.SessionId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.openjdk.jol.info.GraphLayout;

class SessionStorageTest {
    static {
        // Lets JOL read the fields of lambdas.
        System.setProperty("jol.magicFieldOffset", "true");
    }

    @Test
    void distinguishesNamesWhenAllHashesCollide() {
        RowTable table = new RowTable(1, key -> 7);
        RowKey key = new RowKey();
        Map<String, Long> rows = new HashMap<>();
        for (int length = Limits.MAX_NAME_LENGTH; length > 0; length--) {
            String filler = "a".repeat(length - 1);
            for (String name : List.of(filler + "a", filler + "b", "A" + filler)) {
                assertThat(table.findRow(key.setName(name))).isEqualTo(RowTable.NONE);
                rows.put(name, table.addRow(key));
            }
        }

        rows.forEach((name, row) -> assertThat(table.findRow(key.setName(name))).isEqualTo(row));
        for (String invalid : List.of("", "\0a", "á", "a".repeat(65), "a".repeat(500))) {
            byte[] bytes = invalid.getBytes(StandardCharsets.ISO_8859_1);
            assertThat(table.findRow(key.setName(bytes, 0, bytes.length))).isEqualTo(RowTable.NONE);
        }
    }

    /** Release 0.1.0 kept the rows in a {@link LongTable} and a {@link LongArena}. */
    @Property(tries = 10)
    void rowTableKeepsTheHashAndSnapshotOfFormat1(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        ToLongFunction<RowKey> collidingHash = key -> key.computeHash() % 20_000;
        RowTable table = new RowTable(2, collidingHash);
        LongTable expectedIndex = new LongTable();
        SortedMap<Long, Long> rowsByHash = new TreeMap<>();
        LongArena expectedArena = new LongArena();
        expectedArena.allocate(1);
        RowKey key = new RowKey();
        long[] rows = new long[3000];
        for (int number = 0; number < rows.length; number++) {
            rows[number] = table.addRow(key.setPair(number, 1));
            assertThat(rows[number]).isEqualTo(expectedArena.allocate(4));
            expectedArena.set(rows[number] + 2, key.getWord(0));
            expectedArena.set(rows[number] + 3, key.getWord(1));
            long hash = collidingHash.applyAsLong(key);
            while (expectedIndex.get(hash) != RowTable.NONE) {
                hash++;
            }
            expectedIndex.put(hash, rows[number]);
            rowsByHash.put(hash, rows[number]);
            long address = rows[random.nextInt(number + 1)] + random.nextInt(2);
            long value = random.nextInt(4) == 0 ? random.nextLong() : random.nextInt(-2, 3);
            table.set(address, value);
            expectedArena.set(address, value);
        }
        long expectedHash = Hashing.combine(expectedIndex.getContentHash(), expectedArena.getContentHash());
        assertThat(table.getLayoutHash()).isEqualTo(expectedHash);

        StateMachine.Snapshot snapshot = table.snapshot();
        for (long row : rows) {
            table.set(row, random.nextInt(3));
            table.addRow(key.setPair(row, 2));
        }
        DataInput written = writeSnapshot(snapshot);
        assertThat(Hashing.combine(
                        LongTable.restore(written).getContentHash(),
                        LongArena.restore(written).getContentHash()))
                .isEqualTo(expectedHash);

        RowTable restored = new RowTable(2, collidingHash);
        LongStream.Builder storedIndex = LongStream.builder().add(rowsByHash.size());
        rowsByHash.forEach((hash, row) -> storedIndex.add(hash).add(row));
        restored.restore(
                writeSnapshot(StateMachine.Snapshot.concat(
                        StateMachine.Snapshot.ofLongs(storedIndex.build().toArray()), expectedArena.snapshot())),
                row -> {});
        assertThat(restored.getLayoutHash()).isEqualTo(expectedHash);
        for (int number = 0; number < rows.length; number++) {
            assertThat(restored.findRow(key.setPair(number, 1))).isEqualTo(rows[number]);
            assertThat(restored.get(rows[number])).isEqualTo(expectedArena.get(rows[number]));
        }
    }

    @Test
    void unusedSessionTakesUnder30Bytes() {
        SessionTable sessions = new SessionTable();
        int sessionCount = 100_000;
        for (int number = 0; number < sessionCount; number++) {
            SessionId session = new SessionId("client-%010d".formatted(number), 1);
            sessions.open(session);
            sessions.close(session);
        }

        long measuredBytes = GraphLayout.parseInstance(sessions).totalSize();

        assertThat(measuredBytes / sessionCount).isBetween(16L, 29L);
        assertThat(sessions.getHeapBytes()).isCloseTo(measuredBytes, withinPercentage(10));
    }

    @Test
    void hashOfFormat2DependsOnVerdictsButNotOnAddresses() throws IOException {
        SessionTable sessions = createSessions(List.of("a", "a-much-longer-name"), 2);
        SessionTable reordered = createSessions(List.of("a-much-longer-name", "a"), 2);
        SessionTable restored = new SessionTable();
        restored.restore(writeSnapshot(reordered.snapshot()));

        assertThat(sessions.getHash(ReplicatedFormat.V1)).isNotEqualTo(reordered.getHash(ReplicatedFormat.V1));
        assertThat(sessions.getHash(ReplicatedFormat.V2))
                .isEqualTo(reordered.getHash(ReplicatedFormat.V2))
                .isEqualTo(restored.getHash(ReplicatedFormat.V2))
                .isNotEqualTo(
                        createSessions(List.of("a", "a-much-longer-name"), 3).getHash(ReplicatedFormat.V2));
    }

    @Test
    void restoredGrantsHaveTheSameHashAndCountsPerIdentity() throws IOException {
        EpochGrants grants = new EpochGrants();
        for (String clientId : List.of("a-long-identity.1", "a-long-identity.2", "payment-7", "0f3a")) {
            grants.grantEpoch(
                    new Command.GrantEpoch(clientId, 0, "a nonce of three words"), 0, ReplicatedFormat.CURRENT);
            grants.grantEpoch(new Command.GrantEpoch(clientId, 1, "short"), 0, ReplicatedFormat.CURRENT);
        }
        EpochGrants restored = new EpochGrants();
        restored.restore(writeSnapshot(grants.snapshot()));

        assertThat(restored.getHash(ReplicatedFormat.V2))
                .isEqualTo(grants.getHash(ReplicatedFormat.V2))
                .isNotZero();
        assertThat(List.of("a-long-identity", "payment", "", "a"))
                .map(restored.getClientIdCounts()::getCount)
                .containsExactly(2L, 1L, 1L, 0L);
    }

    /** Gives each client two epochs that are settled through sequence 5, in which only {@code committedSequence} committed. */
    private static SessionTable createSessions(List<String> clientIds, long committedSequence) {
        SessionTable sessions = new SessionTable();
        for (String clientId : clientIds) {
            for (int epoch = 1; epoch <= 2; epoch++) {
                SessionId session = new SessionId(clientId, epoch);
                sessions.open(session);
                sessions.fence(session, committedSequence - 1);
                sessions.commitBatch(new RecordBatch()
                        .wrap(
                                TestShard.createAppend(session, committedSequence, "x")
                                        .batch(),
                                0));
                sessions.fence(session, 4);
                sessions.fence(session, 5);
            }
        }
        return sessions;
    }

    private static DataInput writeSnapshot(StateMachine.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        snapshot.writeTo(output);
        return new DataInputStream(new ByteArrayInputStream(output.toByteArray()));
    }

    @Property(tries = 10)
    void neverRangesMatchABitSet(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        NeverRanges ranges = new NeverRanges(new RowTable(1));
        BitSet expected = new BitSet();
        long head = RowTable.NONE;
        int last = 0;
        for (int index = 0; index < 15_000; index++) {
            int first = last + random.nextInt(1, 4);
            last = first + random.nextInt(3);
            head = ranges.addRange(head, first, last);
            expected.set(first, last + 1);
        }

        BitSet actual = new BitSet();
        for (int sequence = 0; sequence < last + 5; sequence++) {
            actual.set(sequence, ranges.contains(head, sequence));
        }
        assertThat(actual).isEqualTo(expected);
    }
}
