package io.fencelog.storage.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.KeyId;
import io.fencelog.storage.file.FileName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunMergeTest {
    /** Each letter is a run, from the oldest on. L is seven times as large as M, and M as S. */
    @ParameterizedTest
    @CsvSource({
        "LLLLLL, 0",
        "LLLLLLL, 7",
        "LLLLLLSSSSSSS, 7",
        "LLLLLMMMMMSSSSSS, 0",
        "LSSSLSSSLSSSLSS, 0",
        "LSSSLSSSLSSSLSSS, 16"
    })
    void mergesOnlyWhatMultipliesItsLargestSourceOrWouldAccumulate(String sizes, int expectedCount) {
        List<KeyRun> runs = IntStream.range(0, sizes.length())
                .mapToObj(index -> createRun(index, 100 * (int) Math.pow(7, "SML".indexOf(sizes.charAt(index)))))
                .toList();

        assertThat(RunMerge.selectSources(runs, runs.size(), Long.MAX_VALUE)).hasSize(expectedCount);
    }

    private static KeyRun createRun(int ordinal, int pageCount) {
        return new KeyRun(
                FileName.of(FileName.Kind.KEYS, 0, 1, ordinal, ordinal, ordinal + 1),
                new RunFooter(0, 1, 1, 1, Long.MAX_VALUE, 0, 0, false, new long[0]),
                GroupTable.encodeRow(KeyEntries.encodeId(KeyId.MIN), pageCount, 1));
    }
}
