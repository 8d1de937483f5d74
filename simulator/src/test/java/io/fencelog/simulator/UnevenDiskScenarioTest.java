package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Some disks reach their reserve, while the leader's has space. */
class UnevenDiskScenarioTest extends Scenario {
    @Test
    void fullMajorityRefusesRecordsAndATrimFreesSpace() {
        commitPayments(600);
        events.runFor(35_000);
        List<ActiveFault> fullDisks = fillDisks(List.of(2, 3, 4, 5));

        checkAppendRefused("[2, 3, 4, 5]");
        assertThat(resolveSequences(1)).containsExactly(Status.NEVER);
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        engine.submitPayment(createPayment(SHARD));
        simulation.pollUntil("client-names-cause", () -> engine.getDiskFullCount() > 0);

        trimBefore(getEndOffset());

        commitPayments(1);
        fullDisks.forEach(ActiveFault::heal);
    }

    @Test
    void fullMinorityRefusesRecordsOnlyWhileAMajorityNeedsIt() {
        List<ActiveFault> fullDisks = fillDisks(List.of(4, 5));
        commitPayments(1);

        crashNodes(List.of(3));
        events.runFor(500);

        checkAppendRefused("[4, 5]");
        fullDisks.forEach(ActiveFault::heal);
    }

    private List<ActiveFault> fillDisks(List<Integer> nodeIds) {
        long freeBytes = simulation.context.profile().storageOptions().reserveBytes() - (30 << 10);
        List<ActiveFault> faults = nodeIds.stream()
                .map(nodeId -> cluster.getNode(nodeId).disk.limitFreeBytes(freeBytes))
                .toList();
        events.runFor(500);
        return faults;
    }

    private void checkAppendRefused(String expectedNodeIds) {
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FULL);
            assertThat(failure.message()).contains(expectedNodeIds);
        });
    }
}
