package io.fencelog.server.status;

import static io.fencelog.server.status.TestStatuses.createReplica;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.membership.MembershipChecks;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.node.membership.NodeObservation;
import io.fencelog.protocol.Health;
import io.fencelog.replica.ReplicaRole;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every shard has voters 1, 2 and 3 and learner 4. */
class MembershipChecksTest {
    @Test
    void allowsStopOnlyIfHealthyMajorityRemains() {
        assertThat(createChecks(ReplicaRole.LEADER, ReplicaRole.FOLLOWER, ReplicaRole.FOLLOWER)
                        .findStopBlockers(1))
                .isEmpty();
        assertThat(createChecks(ReplicaRole.LEADER, ReplicaRole.FOLLOWER).findStopBlockers(3))
                .isEmpty();
        assertThat(createChecks(ReplicaRole.LEADER, ReplicaRole.FOLLOWER).findStopBlockers(2))
                .contains("shard 0 would have 1 healthy voters; a majority is 2");
        assertThat(createChecks(ReplicaRole.LEADER, ReplicaRole.FOLLOWER, ReplicaRole.RECOVERING, ReplicaRole.LEARNER)
                        .findStopBlockers(2))
                .hasSize(2);
    }

    @Test
    void countsAllNodesOfAMachineAsStopped() {
        MembershipChecks checks =
                createChecks(ReplicaRole.LEADER, ReplicaRole.FOLLOWER, ReplicaRole.FOLLOWER, ReplicaRole.LEARNER);
        assertThat(checks.findStopBlockers(Set.of(2, 4))).isEmpty();
        assertThat(checks.findStopBlockers(Set.of(2, 3)))
                .contains("shard 0 would have 1 healthy voters; a majority is 2");
    }

    @Test
    void refusesMoveOfAHealthyVoterThatTheMajorityNeeds() {
        assertThat(createChecks(ReplicaRole.LEADER, ReplicaRole.FOLLOWER).findMoveBlockers(2))
                .contains("shard 0 would have 1 healthy voters; a majority is 2");
        assertThat(createChecks(ReplicaRole.LEADER, ReplicaRole.FOLLOWER, ReplicaRole.FOLLOWER)
                        .findMoveBlockers(2))
                .isEmpty();
        assertThat(createChecks(ReplicaRole.LEADER).findMoveBlockers(2)).isEmpty();
        assertThat(createChecks(ReplicaRole.CANDIDATE).findMoveBlockers(2))
                .containsExactly("shard -1 has no reachable leader");
    }

    @Test
    void allowsRemovalOnlyIfEveryLeaderExcludesTheNode() {
        assertThat(createChecks(ReplicaRole.LEADER).findRemovalBlockers(5)).isEmpty();
        assertThat(createChecks(ReplicaRole.LEADER).findRemovalBlockers(4))
                .contains("shard -1 still has a replica on node 4");
        assertThat(createChecks(ReplicaRole.CANDIDATE).findRemovalBlockers(5))
                .contains("shard 0 has no reachable leader");
        assertThat(createChecks().findRemovalBlockers(5)).isNotEmpty();
    }

    private static MembershipChecks createChecks(ReplicaRole... roles) {
        return new MembershipChecks(
                1,
                IntStream.range(0, roles.length)
                        .mapToObj(index -> createReport(index + 1, roles[index]))
                        .toList());
    }

    private static NodeObservation createReport(int nodeId, ReplicaRole role) {
        return new NodeObservation(
                nodeId,
                Health.NORMAL,
                0,
                List.of(),
                List.of(createReplica(-1, role, 1), createReplica(0, role, 1)),
                NodeCapacity.UNKNOWN);
    }
}
