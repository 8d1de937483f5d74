package io.fencelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.RecordLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LinkBufferTest {
    private static final int RESULTS_LENGTH = 3;

    @Property(tries = 200)
    void decodesLinksOfEverySizeWithOrWithoutSpilledMessages(@ForAll long seed, @ForAll boolean hasSpill) {
        SplittableRandom random = new SplittableRandom(seed);
        long firstOffset = random.nextLong() >>> random.nextInt(2, Long.SIZE);
        LinkBuffer buffer = new LinkBuffer();
        buffer.beginEntry(firstOffset);
        List<List<RecordLink>> expected = new ArrayList<>();
        for (long offset = firstOffset, endOffset = offset + random.nextInt(20); offset < endOffset; offset++) {
            List<RecordLink> links = new ArrayList<>();
            for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
                RecordLink link = new RecordLink(
                        random.nextBoolean() ? RecordLink.PRIMARY : Long.MAX_VALUE >> random.nextInt(Long.SIZE),
                        random.nextBoolean() ? random.nextLong(RecordLink.UNKNOWN, offset + 1) : random.nextInt(-2, 0),
                        random.nextLong() >> random.nextInt(Long.SIZE));
                buffer.addLink(offset, link.chainId(), link.previousOffset(), link.value());
                links.add(link);
            }
            expected.add(links);
        }
        int length = buffer.finishEntry();
        byte[] results = new byte[RESULTS_LENGTH + length + (hasSpill ? 2 * Long.BYTES : 0)];
        Arrays.fill(results, (byte) 1);
        System.arraycopy(buffer.getArray(), 0, results, RESULTS_LENGTH, length);
        LogEntry entry = new LogEntry(1, 1, LogEntry.Kind.COMMANDS, new byte[0]);
        AppliedEntry applied = new AppliedEntry(entry, firstOffset, expected.size(), results);

        assertThat(LinkBuffer.decodeLinks(applied, RESULTS_LENGTH, firstOffset, applied.getEndOffset()))
                .isEqualTo(expected);
        for (int index = 0; index < expected.size(); index++) {
            assertThat(LinkBuffer.decodeLinks(applied, RESULTS_LENGTH, firstOffset + index, firstOffset + index + 1))
                    .containsExactly(expected.get(index));
        }
    }

    @Test
    void refusesALinkThatLeadsForwardOrExceedsTheLimit() {
        LinkBuffer buffer = new LinkBuffer();
        buffer.beginEntry(5);
        assertThatThrownBy(() -> buffer.addLink(5, 0, 6, 0)).hasMessageContaining("previousOffset=6");
        for (int count = 0; count < RecordLink.MAX_COUNT_PER_RECORD; count++) {
            buffer.addLink(5, 0, 5, 0);
        }

        assertThatThrownBy(() -> buffer.addLink(5, 0, 5, 0)).hasMessageContaining("links of one record=33");
    }
}
