package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithLength;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.LongTable;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The sections that replicated format 3 added to a snapshot. An exception halts only the shard, whereas an endless loop or an
 * {@link OutOfMemoryError} would stop the node at each start.
 */
class SnapshotStateFuzzTest {
    /** The recovery stage, a table of one term, no abandoned records, and the machine of {@link TestShard}. */
    private static final int SUFFIX_BYTES = Long.BYTES + 4 * Long.BYTES + Integer.BYTES + Long.BYTES;

    static List<byte[]> listValidTables() throws IOException {
        List<byte[]> tables = new ArrayList<>();
        for (int entryCount : List.of(0, 3, 896, 1000)) {
            LongTable table = new LongTable();
            for (int key = 0; key < entryCount; key++) {
                table.put(key, (long) key << (entryCount == 3 ? 40 : 0));
            }
            byte[] bytes = encodeSnapshot(table.snapshot());
            tables.add(Arrays.copyOfRange(bytes, Long.BYTES, bytes.length));
        }
        return tables;
    }

    static List<byte[]> listValidSuffixes() throws IOException {
        TestShard shard = createShard();
        int prefixBytes = encodeSnapshot(shard.state.snapshot()).length - SUFFIX_BYTES;
        shard.apply(new Command.AbandonRecords(1, 2, 3, 4));
        byte[] bytes = encodeSnapshot(shard.state.snapshot());
        return List.of(Arrays.copyOfRange(bytes, prefixBytes, bytes.length));
    }

    /** Only the checksums protect the position of an entry, because loading probes for none. */
    @MethodSource("listValidTables")
    @FuzzTest(maxDuration = "30s")
    void pagedTableIsRefusedOrUsable(byte @NotNull @WithLength(max = 16384) [] pages) throws IOException {
        for (long format = -1; format >= -3; format--) {
            checkRefusedOrUsable(format, pages);
        }
    }

    private static void checkRefusedOrUsable(long format, byte[] pages) throws IOException {
        LongTable table;
        try {
            table = LongTable.restore(new DataInputStream(
                    concatenateBytes(encodeSnapshot(StateMachine.Snapshot.ofLongs(format)), pages)));
        } catch (IOException | RuntimeException expected) {
            return;
        }
        assertThat(table.getHeapBytes()).isLessThan(200L * pages.length);
        for (int key = 0; key < 2000; key++) {
            table.put(key, key + 1);
            assertThat(table.get(key)).isEqualTo(key + 1);
        }
    }

    @MethodSource("listValidSuffixes")
    @FuzzTest(maxDuration = "30s")
    void stateIsRefusedOrRoundTrips(byte @NotNull [] suffix) throws IOException {
        byte[] valid = encodeSnapshot(createShard().state.snapshot());
        ShardState state;
        try {
            state = restoreState(concatenateBytes(Arrays.copyOf(valid, valid.length - SUFFIX_BYTES), suffix));
        } catch (IOException | RuntimeException expected) {
            return;
        }
        byte[] encoded = encodeSnapshot(state.snapshot());
        ShardState copy = restoreState(new ByteArrayInputStream(encoded));
        assertThat(copy.getStateHash()).isEqualTo(state.getStateHash());
        assertThat(encodeSnapshot(copy.snapshot())).isEqualTo(encoded);
    }

    private static TestShard createShard() {
        TestShard shard = new TestShard();
        shard.apply(new Command.RaiseVersion(ReplicatedFormat.V3, 1));
        return shard;
    }

    private static ShardState restoreState(InputStream input) throws IOException {
        return ShardState.restore(0, 1, new LogStateMachine(), input);
    }

    private static InputStream concatenateBytes(byte[] prefix, byte[] suffix) {
        return new SequenceInputStream(new ByteArrayInputStream(prefix), new ByteArrayInputStream(suffix));
    }

    private static byte[] encodeSnapshot(StateMachine.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        snapshot.writeTo(output);
        return output.toByteArray();
    }
}
