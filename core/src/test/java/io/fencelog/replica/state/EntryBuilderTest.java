package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.replica.state.EntryBuilder.EncodedCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryBuilderTest {
    private static final byte[] KEY = {1};

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void compressedEntriesDependOnNoEarlierOneAndShareNoMemory() {
        List<byte[]> entries = new ArrayList<>();
        List<byte[]> expectedEntries = new ArrayList<>();
        for (int payloadLength : new int[] {10_000, 1000, 10, 0, 1000}) {
            List<EncodedCommand> commands = IntStream.range(0, 10)
                    .mapToObj(index -> createAppend("payment-" + index, payloadLength))
                    .toList();
            entries.add(EntryBuilder.joinCompressed(7, commands, ByteBuffer.allocate(0)));
            expectedEntries.add(EntryCompression.compress(EntryBuilder.join(7, commands, ByteBuffer.allocate(0))));
        }
        assertThat(entries).containsExactlyElementsOf(expectedEntries);
    }

    private EncodedCommand createAppend(String idempotencyKey, int payloadLength) {
        byte[] payload = new byte[payloadLength];
        random.nextBytes(payload);
        return new EncodedCommand(KeyedBatch.createAppend(KeyId.of(KEY, idempotencyKey), KEY, payload, idempotencyKey));
    }
}
