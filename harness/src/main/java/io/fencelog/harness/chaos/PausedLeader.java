package io.fencelog.harness.chaos;

import io.fencelog.api.RequestId;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.load.BurstResult;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Pauses a leader with a long uncommitted tail, whose first half its followers have and whose second half they lack.
 * Half of each belongs to clients that retry elsewhere. The rest belongs to a crashed client, and is resolved.
 */
final class PausedLeader implements Scenario {
    private static final int UNCOMMITTED_RECORDS = 50_000;
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(10);

    /** Four such parts exceed the required tail by more than the fifth that a client holds back to form batches. */
    private static final int RECORDS_PER_PART = 17_500;

    private static final int DELAY_STEP_MILLIS = 150;
    private static final int DELAY_STEP_COUNT = 12;

    private final List<RequestId> resolvedIds = new ArrayList<>();
    private long retriedCount;

    @Override
    public Map<String, Object> getWorkloadOverrides() {
        return Map.of("onTimeout", "resolve");
    }

    @Override
    public void injectFaults(ScenarioContext context) {
        int requiredCount = context.options.scaleSize(UNCOMMITTED_RECORDS);
        context.repeatUntilSize(
                "uncommitted records in one shard of the paused leader",
                requiredCount,
                () -> pauseLeader(context, requiredCount));
        long committedCount = context.resolveRequests(resolvedIds);
        context.requireSize("requests resolved as committed", committedCount, 1);
        context.requireSize("requests resolved as never", resolvedIds.size() - committedCount, 1);
        context.requireSize("requests committed after a retry under the same ID", retriedCount, 1);
    }

    private long pauseLeader(ScenarioContext context, int requiredCount) {
        int partSize = context.options.scaleSize(RECORDS_PER_PART);
        RecordedClient client = new RecordedClient(context);
        int leaderId = context.view.awaitLeader(SHARD);
        List<Integer> followerIds = context.getFollowers(leaderId);
        List<ProxyClient.RuleHandle> rules = delayAcknowledgements(context, leaderId);

        int followerId = followerIds.get(0);
        long replicatedCount = countRecords(context.view.fetchReplica(followerId)) + requiredCount / 2;
        CompletableFuture<BurstResult> replicatedBurst = sendParts(context, client, partSize);
        awaitTail(context, followerId, replica -> countRecords(replica) >= replicatedCount);
        rules.add(context.proxy.addRule(LinkRule.createIsolation(Link.createOneWay(List.of(leaderId), followerIds))
                .withTrafficClass(TrafficClass.REPLICATION)));
        CompletableFuture<BurstResult> unreplicatedBurst = sendParts(context, client, partSize);
        long uncommittedCount = awaitTail(context, leaderId, replica -> replica.uncommittedRecords() >= requiredCount);
        // Without further acknowledgements, the observed tail cannot commit before the pause.
        rules.add(context.proxy.addRule(
                LinkRule.of(LinkRule.Action.HOLD, Link.createOneWay(followerIds, List.of(leaderId)))
                        .withTrafficClass(TrafficClass.REPLICATION)));
        client.abandonRequests();

        ActiveFault pause = context.injectFault(Fault.Action.PAUSE, leaderId);
        double resumeSecond = context.run.getSecond() + PAUSE_DURATION.toSeconds();
        rules.forEach(ProxyClient.RuleHandle::endRule);
        resolvedIds.clear();
        resolvedIds.addAll(client.getRequestIds());
        context.resolveRequests(resolvedIds);
        retriedCount = ScenarioContext.awaitResult("retries", replicatedBurst).committed()
                + ScenarioContext.awaitResult("retries", unreplicatedBurst).committed();
        context.run.awaitSecond(resumeSecond);
        pause.heal();
        context.transferLeader(leaderId);
        return uncommittedCount;
    }

    /** The delay rises in steps, because one gap as long as the quorum timeout would make the leader step down. */
    private static List<ProxyClient.RuleHandle> delayAcknowledgements(ScenarioContext context, int leaderId) {
        LinkRule step = LinkRule.createImpairment(
                        Link.createOneWay(context.getVoters(), List.of(leaderId)), DELAY_STEP_MILLIS, 0)
                .withTrafficClass(TrafficClass.REPLICATION);
        List<ProxyClient.RuleHandle> rules = new ArrayList<>();
        while (rules.size() < DELAY_STEP_COUNT) {
            rules.add(context.proxy.addRule(step));
            context.continueLoad(Duration.ofMillis(DELAY_STEP_MILLIS));
        }
        return rules;
    }

    private static CompletableFuture<BurstResult> sendParts(
            ScenarioContext context, RecordedClient client, int partSize) {
        client.sendTransfers(partSize);
        return context.run.sendBurst(SHARD, partSize, ScenarioContext.RECORD_BYTES);
    }

    /** Includes the committed records, because followers that seem distant commit before their leader learns of it. */
    private static long countRecords(ReplicaStatus follower) {
        return follower.endOffset() + follower.uncommittedRecords();
    }

    /** Returns a node's uncommitted records once its replica meets {@code condition}, or once they have had time to commit. */
    private static long awaitTail(ScenarioContext context, int nodeId, Predicate<ReplicaStatus> condition) {
        double endSecond = context.run.getSecond() + DELAY_STEP_COUNT * DELAY_STEP_MILLIS / 1e3;
        return context.view
                .awaitReplica(
                        nodeId,
                        "an uncommitted tail",
                        replica -> condition.test(replica) || context.run.getSecond() > endSecond)
                .uncommittedRecords();
    }
}
