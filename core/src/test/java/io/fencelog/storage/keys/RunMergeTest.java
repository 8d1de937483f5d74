package io.fencelog.storage.keys;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.KeyId;
import io.fencelog.storage.file.FileName;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

    /** The first {@code earlyCount} of 64 parts expire at 1,000, 1,001 and so on, and the others at {@code lateMillis}. */
    @ParameterizedTest
    @CsvSource({
        "64, 0, 1040, false, false",
        "64, 0, 1040, true, true",
        "64, 0, 1062, false, true",
        "40, 5000, 1030, false, false",
        "40, 5000, 1040, false, true",
        "40, 9223372036854775807, 1040, false, true"
    })
    void copiesTheRestOfARunOnlyIfThatOutlastsItsExpiredKeys(
            int earlyCount, long lateMillis, long horizonMillis, boolean isDiskFull, boolean isDue) {
        long[] quantiles = LongStream.range(0, 64)
                .map(part -> part < earlyCount ? 1000 + part : lateMillis)
                .toArray();

        assertThat(RunMerge.isExpiryDue(createRun(0, 100, quantiles), horizonMillis, isDiskFull, Long.MAX_VALUE))
                .isEqualTo(isDue);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "9223372036854775807, 7"})
    void leavesLargeRunsWhoseKeysAllExpire(long lastExpiryMillis, int expectedCount) {
        List<KeyRun> runs = IntStream.range(0, 7)
                .mapToObj(index -> createRun(index, 100, 1000, lastExpiryMillis))
                .toList();

        assertThat(RunMerge.selectSources(runs, runs.size(), runs.get(0).getFileBytes()))
                .hasSize(expectedCount);
    }

    private static KeyRun createRun(int ordinal, int pageCount, long... expiryQuantiles) {
        return new KeyRun(
                FileName.of(FileName.Kind.KEYS, 0, 1, ordinal, ordinal, ordinal + 1),
                new RunFooter(0, 1, 1, 1, Long.MAX_VALUE, 0, 0, false, true, expiryQuantiles),
                GroupTable.encodeRow(KeyEntries.encodeId(KeyId.MIN), pageCount, 1));
    }
}
