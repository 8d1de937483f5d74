package io.fencelog.api.table;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.StateMachine;
import java.io.OutputStream;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptTableTest {
    private static final long KEY = 77;
    private static final long VALUE = 500;

    @ParameterizedTest
    @ValueSource(longs = {~KEY, VALUE})
    void snapshotFindsAFlippedKeyOrValueAfterALaterWrite(long storedWord) {
        LongTable table = new LongTable();
        table.put(KEY, VALUE);

        flipBit(FieldSupport.extraction().fieldValue("directory", long[][].class, table)[0], storedWord);
        table.put(KEY, 3);

        assertCorrupt(table.snapshot());
    }

    @Test
    void snapshotFindsAFlippedArenaValue() {
        LongArena arena = new LongArena();
        arena.allocate(3000);
        arena.set(2500, VALUE);

        flipBit(
                (long[]) FieldSupport.extraction()
                        .fieldValue("pages", List.class, arena)
                        .get(2500 / 128),
                VALUE);

        assertCorrupt(arena.snapshot());
    }

    private static void flipBit(long[] page, long storedWord) {
        for (int index = 0; index < page.length; index++) {
            page[index] ^= page[index] == storedWord ? 1L << 40 : 0;
        }
    }

    private static void assertCorrupt(StateMachine.Snapshot snapshot) {
        assertThatThrownBy(() -> snapshot.writeTo(OutputStream.nullOutputStream()))
                .isInstanceOf(CorruptStateException.class);
    }
}
