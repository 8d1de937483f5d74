package io.fencelog.harness.chaos;

import io.fencelog.checker.history.FaultEffect;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.replica.ReplicaRole;
import java.time.Duration;
import java.util.List;

/** Stops reading one follower's connections without closing them, and commits as many bytes as a node has heap. */
final class SilentPeer implements Scenario {
    private static final int WRITTEN_MEBIBYTES = 1024;
    private static final int SILENCE_SECONDS = 15;

    @Override
    public void injectFaults(ScenarioContext context) {
        long requiredBytes = (long) context.options.scaleSize(WRITTEN_MEBIBYTES) << 20;
        int leaderId = context.view.awaitLeader(SHARD);
        context.transferLeader(leaderId); // Balancing then has no reason to move the leader.
        long term = context.view
                .awaitReplica(leaderId, "the leader role", replica -> replica.role() == ReplicaRole.LEADER)
                .term();
        List<Integer> silentIds = context.getFollowers(leaderId).subList(0, 1);
        ActiveFault fault = context.run.declareFault("silent peer", FaultEffect.IMPAIRED, silentIds);
        ProxyClient.RuleHandle silence = context.proxy.addRule(
                LinkRule.of(LinkRule.Action.STOP_READING, Link.createTwoWay(silentIds, context.getVoters())));
        context.continueLoad(Duration.ofSeconds(context.options.scaleSize(SILENCE_SECONDS)));
        long writtenBytes = context.writeLargeRecords(requiredBytes);
        long lagRecords = context.view.fetchReplica(leaderId).endOffset()
                - context.view.fetchReplica(silentIds.get(0)).endOffset();
        silence.endRule();
        fault.heal();
        context.view.awaitHealthy();
        boolean sameTerm = context.view.fetchReplica(leaderId).term() == term;
        context.requireSize("records that did not reach the silent follower", lagRecords, 1);
        context.requireSize(
                "bytes committed with no election in the shard", sameTerm ? writtenBytes : 0, requiredBytes);
    }
}
