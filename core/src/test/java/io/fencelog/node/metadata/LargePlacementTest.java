package io.fencelog.node.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.NodeInfo;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargePlacementTest {
    /** Logged changes replay through this code, so each hash is that of the placement which release 1e01aa45 computes. */
    @ParameterizedTest
    @CsvSource({"5, 3, 1, -258192328", "9, 2, 4, -949389608", "20, 3, 7, -217319913", "50, 4, 50, 1592997046"})
    void addsNodeQuicklyWithTheReleasedResult(int nodeCount, int zoneCount, int hostCount, int expectedHash) {
        List<NodeInfo> nodes = IntStream.rangeClosed(1, nodeCount + 1)
                .mapToObj(id -> new NodeInfo(
                        id,
                        "host-" + id % hostCount,
                        10 * id,
                        10 * id + 1,
                        10 * id + 2,
                        "zone-" + id % zoneCount,
                        false))
                .toList();
        SortedMap<Integer, List<Integer>> initial = Placement.createInitial(
                        "test", 4096, 5, "none", nodes.subList(0, nodeCount))
                .placement();

        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        SortedMap<Integer, List<Integer>> placement = Placement.rebalance(initial, 5, nodes, "");
        Duration cpuTime = Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);

        assertThat(placement.toString().hashCode()).isEqualTo(expectedHash);
        assertThat(cpuTime).isLessThan(Duration.ofSeconds(3));
    }
}
