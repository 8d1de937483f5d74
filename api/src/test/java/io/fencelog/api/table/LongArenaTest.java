package io.fencelog.api.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongArenaTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1023, 1024, 1025, 5000})
    void snapshotIgnoresLaterWritesAndAllocations(int size) throws IOException {
        long[] expected = new SplittableRandom(size).longs(size).toArray();
        LongArena arena = new LongArena();
        for (long value : expected) {
            arena.set(arena.allocate(1), value);
        }
        long expectedHash = arena.getContentHash();
        StateMachine.Snapshot snapshot = arena.snapshot();
        arena.allocate(3000);
        LongStream.range(0, arena.size()).forEach(address -> arena.set(address, 7));

        LongArena restored = LongArena.restore(LongTableTest.openSnapshot(snapshot));

        assertThat(LongStream.range(0, restored.size()).map(restored::get).toArray())
                .isEqualTo(expected);
        assertThat(restored.getContentHash()).isEqualTo(expectedHash).isNotEqualTo(arena.getContentHash());
        assertThat(restored.get(restored.allocate(1))).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 127, 128, 20_000, 23_999})
    void unwrittenPagesTakeNeitherHeapNorSpaceInASnapshot(int address) throws IOException {
        LongArena arena = new LongArena();
        arena.allocate(24_000);
        assertThat(arena.getHeapBytes()).isZero();
        arena.set(address, 5);
        arena.set(10_000, -6);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        arena.snapshot().writeTo(bytes);

        LongArena restored = LongArena.restore(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));

        assertThat(bytes.size()).isLessThan(3000);
        assertThat(restored.getHeapBytes()).isEqualTo(arena.getHeapBytes()).isEqualTo(2048);
        assertThat(LongStream.range(0, restored.size()).map(restored::get).toArray())
                .isEqualTo(LongStream.range(0, 24_000).map(arena::get).toArray());
        assertThat(LongStream.range(0, 24_000).map(arena::get).sum()).isEqualTo(-1);
        assertThat(restored.getContentHash()).isEqualTo(arena.getContentHash());
    }

    @Test
    void rejectsUnallocatedAddress() {
        LongArena arena = new LongArena();
        arena.allocate(3);

        assertThatThrownBy(() -> arena.set(3, 1)).isInstanceOf(IndexOutOfBoundsException.class);
    }
}
