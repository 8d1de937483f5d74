package io.fencelog.node.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataCalls;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.MetadataChange.AddNode;
import io.fencelog.protocol.admin.MetadataChange.DrainNode;
import io.fencelog.protocol.admin.MetadataChange.InitializeCluster;
import io.fencelog.protocol.admin.MetadataChange.PreferLeader;
import io.fencelog.protocol.admin.MetadataChange.RemoveNode;
import io.fencelog.protocol.admin.MetadataChange.ReplaceNode;
import io.fencelog.protocol.admin.MetadataChange.SetSetting;
import io.fencelog.protocol.admin.MetadataResult;
import io.fencelog.protocol.admin.MetadataResult.Status;
import io.fencelog.protocol.codec.MetadataCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class MetadataMachineTest {
    private static final List<NodeInfo> NODES = PlacementTest.createNodes(6, 1, 1);
    private static final NodeInfo NEW_NODE = NODES.get(5);
    private static final ClusterMetadata INITIAL = Placement.createInitial("test", 2, 5, "log", NODES.subList(0, 5));

    private MetadataMachine machine = new MetadataMachine();

    @BeforeEach
    void initializeCluster() {
        assertThat(machine.getMetadata()).isNull();
        assertThat(applyChange(new InitializeCluster(INITIAL))).isEqualTo(new MetadataResult(Status.APPLIED, 1, ""));
    }

    @Test
    void keepsTheMachineOfANodeUntilItsHostChanges() {
        applyChange(new MetadataChange.AddNode(1, new NodeInfo(6, "new", 1, 2, 3, "zone", "rack-1", false)));
        applyChange(new MetadataChange.MoveNode(2, new NodeInfo(6, "new", 4, 5, 6, "", false)));
        applyChange(new MetadataChange.DrainNode(3, 6));
        assertThat(readStoredNode(6)).isEqualTo(new NodeInfo(6, "new", 4, 5, 6, "zone", "rack-1", true));

        applyChange(new MetadataChange.MoveNode(4, new NodeInfo(6, "other", 4, 5, 6, "", false)));
        assertThat(readStoredNode(6).resolveMachine()).isEqualTo("other");
        applyChange(new MetadataChange.MoveNode(5, new NodeInfo(6, "other", 4, 5, 6, "", "rack-2", false)));
        applyChange(new MetadataChange.ReplaceNode(6, 1, new NodeInfo(7, "other", 7, 8, 9, "", "rack-3", false)));
        assertThat(List.of(readStoredNode(6).machine(), readStoredNode(7).machine()))
                .containsExactly("rack-2", "rack-3");
    }

    @Test
    void placesNoTwoReplicasOfAShardOnOneMachine() {
        List<NodeInfo> nodes = IntStream.range(0, 15)
                .mapToObj(index -> new NodeInfo(index + 1, "host-" + index, 1, 2, 3, "", "machine-" + index / 3, false))
                .toList();
        ClusterMetadata metadata = Placement.createInitial("test", 45, 5, "log", nodes);

        assertThat(metadata.placement().values())
                .allSatisfy(replicas -> assertThat(replicas.stream().map(nodeId -> (nodeId - 1) / 3))
                        .doesNotHaveDuplicates());
        assertThat(metadata.placement().tailMap(0).values().stream()
                        .collect(Collectors.groupingBy(replicas -> (replicas.get(0) - 1) / 3, Collectors.counting()))
                        .values())
                .containsExactly(9L, 9L, 9L, 9L, 9L);
        assertThat(Placement.findProblems(Placement.createInitial("test", 1, 5, "log", nodes.subList(0, 5))))
                .singleElement()
                .satisfies(problem -> assertThat(problem).startsWith("losing machine=\"machine-0\""));
    }

    private NodeInfo readStoredNode(int nodeId) {
        return MetadataCodec.decode(MetadataCodec.encode(Objects.requireNonNull(machine.getMetadata())))
                .findNode(nodeId)
                .orElseThrow();
    }

    @Test
    void delayedDuplicateDoesNotUndoLaterChanges() {
        SetSetting first = new SetSetting(1, "retentionBytes", 100);
        applyChange(first);
        applyChange(new SetSetting(2, "retentionBytes", 200));

        assertThat(applyChange(first)).isEqualTo(new MetadataResult(Status.APPLIED, 2, ""));
        for (int count = 0; count < MetadataChange.RETAINED_CHANGE_COUNT; count++) {
            applyChange(new PreferLeader(3 + count, 0, 4));
        }
        assertThat(applyChange(first).status()).isEqualTo(Status.CONFLICT);
        assertThat(applyChange(new InitializeCluster(INITIAL)).status()).isEqualTo(Status.CONFLICT);
        assertThat(machine.getMetadata().getSetting(Setting.RETENTION_BYTES)).isEqualTo(200);
        assertThat(machine.getMetadata().getPlacement(0)).startsWith(4).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
    }

    @ParameterizedTest
    @CsvSource({"true, 63, APPLIED, 0", "true, 64, CONFLICT, 0", "false, 64, APPLIED, 100"})
    void callWhoseRetryFollowsOtherChangesAppliesOnce(
            boolean firstAttemptApplied, int otherChangeCount, Status expectedStatus, long expectedValue) {
        MetadataCalls calls = new MetadataCalls(request -> {
            if (!(request instanceof Command.Administer administer)) {
                return CompletableFuture.completedFuture(new Reply.Value(machine.query(new byte[0])));
            }
            if (machine.getMetadata().version() == 1) {
                if (firstAttemptApplied) {
                    machine.applyChange(administer.change());
                }
                for (int count = 0; count < otherChangeCount; count++) {
                    applyChange(new SetSetting(machine.getMetadata().version(), "retentionBytes", 0));
                }
            }
            return CompletableFuture.completedFuture(
                    new Reply.Value(machine.applyChange(administer.change()).encode()));
        });

        MetadataResult result = calls.applyChange(version -> new SetSetting(version, "retentionBytes", 100))
                .join();

        assertThat(machine.getMetadata().getSetting(Setting.RETENTION_BYTES)).isEqualTo(expectedValue);
        assertThat(result.status()).isEqualTo(expectedStatus);
    }

    static Stream<Arguments> getInvalidChanges() {
        return Stream.of(
                Arguments.of(new DrainNode(1, 9), "nodeId=9 is unknown"),
                Arguments.of(new DrainNode(1, 1), "replicaCount=5 exceeds the 4 nodes"),
                Arguments.of(new RemoveNode(1, 1), "nodeId=1 is not draining"),
                Arguments.of(new AddNode(1, NODES.get(0)), "nodeId=1 is in use"),
                Arguments.of(new AddNode(1, new NodeInfo(6, "HOST-0", 1, 2, 20, "", false)), "in use by nodeId=2"),
                Arguments.of(new AddNode(1, new NodeInfo(6, "a\nb", 1, 2, 3, "", false)), "control character"),
                Arguments.of(new ReplaceNode(1, 1, new NodeInfo(6, "a", 1, 2, 70_000, "", false)), "peerPort=70000"),
                Arguments.of(new PreferLeader(1, 2, 1), "shard=2 exceeds the limit of 1"),
                Arguments.of(new PreferLeader(1, 0, 6), "nodeId=6 has no replica"),
                Arguments.of(new SetSetting(1, "x".repeat(5000), 1), "is unknown"),
                Arguments.of(new SetSetting(1, "clusterVersion", 2), "is unknown"),
                Arguments.of(new MetadataChange.RaiseClusterVersion(1, 1), "clusterVersion=1"),
                Arguments.of(new SetSetting(1, "leaderBalancing", 2), "leaderBalancing=2"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("getInvalidChanges")
    void refusesInvalidChange(MetadataChange change, String expectedReason) {
        MetadataResult result = applyChange(change);

        assertThat(result.status()).isEqualTo(Status.REFUSED);
        assertThat(result.reason()).contains(expectedReason);
        assertThat(machine.getMetadata()).isEqualTo(INITIAL);
    }

    @Test
    void refusesEveryTruncationOfAChange() {
        for (MetadataChange change : List.of(new InitializeCluster(INITIAL), new ReplaceNode(1, 1, NEW_NODE))) {
            byte[] bytes = change.encode();
            for (int length = 0; length < bytes.length; length++) {
                assertThat(machine.applyChange(Arrays.copyOf(bytes, length)).status())
                        .isEqualTo(Status.REFUSED);
            }
        }
    }

    @Test
    void addingADrainingNodeCancelsTheDrain() {
        applyChange(new ReplaceNode(1, 1, NEW_NODE));

        assertThat(applyChange(new AddNode(2, NODES.get(0))).status()).isEqualTo(Status.APPLIED);
        assertThat(machine.getMetadata().nodes()).isEqualTo(NODES);
    }

    @Test
    void snapshotKeepsRetiredNodeIdsAndRecentResults() throws IOException {
        applyChange(new ReplaceNode(1, 1, NEW_NODE));
        applyChange(new RemoveNode(2, 1));
        ClusterMetadata expected = machine.getMetadata();
        StateMachine.Snapshot snapshot = machine.snapshot();
        applyChange(new SetSetting(3, "retentionBytes", 1));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        snapshot.writeTo(output);

        machine = new MetadataMachine();
        machine.restore(new ByteArrayInputStream(output.toByteArray()));

        assertThat(machine.getMetadata()).isEqualTo(expected);
        assertThat(applyChange(new RemoveNode(2, 1)).status()).isEqualTo(Status.APPLIED);
        assertThat(applyChange(new AddNode(3, NODES.get(0))).reason()).contains("belonged to a removed node");
    }

    private MetadataResult applyChange(MetadataChange change) {
        return MetadataResult.decode(machine.applyChange(change.encode()).encode());
    }
}
