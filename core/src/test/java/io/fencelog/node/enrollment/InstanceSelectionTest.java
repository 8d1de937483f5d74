package io.fencelog.node.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.TimeSource;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.WireVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 5 of five starts on an empty directory, while node 1 runs on the directory of another cluster. */
class InstanceSelectionTest implements TimeSource {
    private static final ClusterMetadata OWN = createMetadata(7, 1);
    private static final ClusterMetadata FOREIGN = createMetadata(7, 2);

    private long nowNanos;
    private final PeerAdmission admission =
            new PeerAdmission(5, new NodeIdentity(ClusterIdentity.UNKNOWN, 5, 5, true), createMetadata(0, 0), this);

    @Test
    void joinsTheInstanceOfTheMajorityInsteadOfTheFirst() {
        assertThat(offerMetadata(1, FOREIGN)).isFalse();
        assertThat(offerMetadata(2, OWN)).isFalse();
        assertThat(offerMetadata(3, OWN)).isFalse();
        assertThat(offerMetadata(4, OWN)).isTrue();
    }

    @Test
    void reportsATieAndDisregardsSilentNodesAfterTheTimeout() {
        offerMetadata(1, FOREIGN);
        offerMetadata(2, OWN);
        nowNanos += 60_000_000_000L;

        assertThat(offerMetadata(1, FOREIGN)).isFalse();
        assertThat(offerMetadata(2, OWN)).isFalse();
        assertThat(admission.findProblems(nodeId -> true)).anyMatch(problem -> problem.contains("different clusters"));
        reportLeader(3);
        assertThat(offerMetadata(3, OWN)).isTrue();
    }

    @Test
    void joinsAMinorityOnlyOnceItHasALeader() {
        offerMetadata(1, FOREIGN);
        nowNanos += 60_000_000_000L;
        assertThat(offerMetadata(1, FOREIGN)).isFalse();
        assertThat(admission.findProblems(nodeId -> true)).anyMatch(problem -> problem.contains("only the nodes [1]"));

        reportLeader(1);

        assertThat(offerMetadata(1, FOREIGN)).isTrue();
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }

    private void reportLeader(int nodeId) {
        admission.filterMessage(nodeId, new Message.Leaders(List.of(new ShardLeader(0, 2, nodeId))));
    }

    private boolean offerMetadata(int nodeId, ClusterMetadata metadata) {
        NodeIdentity identity = new NodeIdentity(ClusterIdentity.of(metadata), nodeId, nodeId, false);
        admission.recordAnswer(new Message.Hello(
                WireVersion.CURRENT, WireVersion.CURRENT, "test", nodeId, TrafficClass.CONTROL, identity, false));
        return admission.filterMessage(nodeId, new Message.Topology(metadata)) != null;
    }

    private static ClusterMetadata createMetadata(long version, long instanceId) {
        return new ClusterMetadata(
                "test",
                version,
                1,
                5,
                "log",
                IntStream.rangeClosed(1, 5)
                        .mapToObj(nodeId -> new NodeInfo(nodeId, "host-" + nodeId, 1, 2, 3, "", false))
                        .toList(),
                new TreeMap<>(),
                new TreeMap<>(Map.of(ClusterIdentity.INSTANCE_ID_KEY, instanceId)));
    }
}
