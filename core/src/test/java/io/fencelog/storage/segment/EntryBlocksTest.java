package io.fencelog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.file.EntryLocation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EntryBlocksTest {
    @Test
    void allocatesSpaceForAReferenceThatIsLongerThanItsData() {
        byte[] data = new byte[WalReference.BYTES - 1];
        List<AppliedEntry> entries =
                List.of(new AppliedEntry(new LogEntry(7, 2, LogEntry.Kind.COMMANDS, data), 0, 0, new byte[0]));
        Map<Long, EntryLocation> references = Map.of(7L, new EntryLocation(0, 7, data, 1, 4096));

        ByteBuffer block = EntryBlocks.encode(0, entries, references, bytes -> LittleEndian.wrap(new byte[bytes]));

        assertThat(block.remaining()).isEqualTo(EntryBlocks.encode(0, entries).remaining() + 1);
    }
}
