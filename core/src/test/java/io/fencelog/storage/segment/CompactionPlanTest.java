package io.fencelog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CompactionPlanTest {
    private static final int FILE_BYTES = 100;
    private static final int AMPLIFICATION = 2;

    @Property(tries = 2000, seed = "1")
    void agreesWithExhaustiveSearch(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        NavigableSet<Long> fileIds =
                new TreeSet<>(random.longs(20, 0, 30).boxed().toList());
        List<WalUsage> usages = random.longs(random.nextInt(12), 0, 30)
                .mapToObj(id -> new WalUsage(id, id + random.nextInt(10), random.nextInt(1, 400)))
                .toList();

        CompactionPlan plan = CompactionPlan.create(fileIds, usages, FILE_BYTES, AMPLIFICATION);

        Map<Boolean, List<Long>> idsByPinned =
                fileIds.stream().collect(Collectors.partitioningBy(id -> countPinningBytes(usages, id, id) > 0));
        assertThat(plan.unusedIds()).isEqualTo(idsByPinned.get(false));
        assertThat(plan.rewrittenUsage() != null).isEqualTo(hasSparseRun(idsByPinned.get(true), usages));
        assertThat(plan.headroomBytes())
                .isEqualTo(fileIds.stream()
                        .mapToLong(id -> countPinningBytes(usages, id, id))
                        .max()
                        .orElseThrow());
    }

    @Test
    void rewritesOnlyTheSegmentThatPinsTrimmedArchives() {
        NavigableSet<Long> fileIds =
                new TreeSet<>(LongStream.range(0, 20).boxed().toList());
        WalUsage sparse = new WalUsage(0, 19, 200);
        List<WalUsage> usages = List.of(new WalUsage(0, 1, 180), sparse, new WalUsage(10, 19, 900));

        assertThat(CompactionPlan.create(fileIds, usages, FILE_BYTES, AMPLIFICATION)
                        .rewrittenUsage())
                .isEqualTo(sparse);
    }

    private static boolean hasSparseRun(List<Long> ids, List<WalUsage> usages) {
        for (int first = 0; first < ids.size(); first++) {
            for (int last = first; last < ids.size(); last++) {
                if ((last - first + 1L) * FILE_BYTES
                        > AMPLIFICATION * countPinningBytes(usages, ids.get(first), ids.get(last))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static long countPinningBytes(List<WalUsage> usages, long firstId, long lastId) {
        return usages.stream()
                .filter(usage -> usage.firstId() <= lastId && usage.lastId() >= firstId)
                .mapToLong(WalUsage::bytes)
                .sum();
    }
}
