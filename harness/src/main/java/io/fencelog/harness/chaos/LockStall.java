package io.fencelog.harness.chaos;

import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.status.StatusReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps thousands of requests waiting on one shard, behind slow links, a slower peer and a slow disk, while membership
 * and configuration change in a loop. A lock shared by handlers and those changes would stop writes or status.
 */
final class LockStall implements Scenario {
    private static final int WAITING_REQUESTS = 5000;
    private static final int MIN_SECONDS = 30;
    private static final int MEMBERSHIP_CHANGES = 4;
    private static final int CONFIGURATION_CHANGES = 4;
    private static final int LINK_DELAY_MILLIS = 50;
    private static final int PEER_DELAY_MILLIS = 200;
    private static final int DISK_DELAY_MILLIS = 20;

    private volatile boolean stopped;
    private int leaderId;
    private long maxWaitingCount;
    private long membershipChangeCount;
    private long configurationChangeCount;
    private @Nullable StatusReport previousReport;

    @Override
    public void injectFaults(ScenarioContext context) {
        int requiredCount = context.options.scaleSize(WAITING_REQUESTS);
        leaderId = context.view.awaitLeader(SHARD);
        List<Integer> followerIds = context.getFollowers(leaderId);
        ProxyClient.RuleHandle slowLinks = context.proxy.addRule(LinkRule.createImpairment(
                        Link.createOneWay(context.getVoters(), context.getVoters()), LINK_DELAY_MILLIS, 0)
                .withTrafficClass(TrafficClass.REPLICATION));
        List<ActiveFault> faults = List.of(
                context.injectFault(Fault.Action.SLOW_DISK, leaderId, DISK_DELAY_MILLIS),
                context.injectFault(Fault.Action.DELAY, followerIds.get(2), PEER_DELAY_MILLIS),
                context.injectFault(Fault.Action.RECONFIGURE, followerIds.get(3)));

        // The client batches writes into few calls, so the waiting requests are mostly linearizable reads.
        List<CompletableFuture<Long>> readers = Stream.generate(() -> startReader(context))
                .limit(2L * requiredCount)
                .toList();
        double minEndSecond = context.run.getSecond() + context.options.scaleSize(MIN_SECONDS);
        double maxEndSecond = minEndSecond + ClusterView.TIMEOUT.toSeconds();
        while (context.run.getSecond() < (hasEnoughChanges() ? minEndSecond : maxEndSecond)) {
            sampleLeader(context, requiredCount);
            context.continueLoad(Duration.ofMillis(100));
        }
        stopped = true;
        readers.forEach(Futures::await);
        slowLinks.endRule();
        faults.forEach(ActiveFault::heal);
        context.requireSize("requests waiting on one shard", maxWaitingCount, requiredCount);
        context.requireSize(
                "membership changes of that shard while they waited", membershipChangeCount, MEMBERSHIP_CHANGES);
        context.requireSize("configuration changes while they waited", configurationChangeCount, CONFIGURATION_CHANGES);
    }

    private boolean hasEnoughChanges() {
        return membershipChangeCount >= MEMBERSHIP_CHANGES && configurationChangeCount >= CONFIGURATION_CHANGES;
    }

    /** Counts a change only if the samples before and after it both show {@code requiredCount} waiting requests. */
    private void sampleLeader(ScenarioContext context, int requiredCount) {
        StatusReport report = context.view.fetchReport(leaderId);
        if (ClusterView.findReplica(report)
                .filter(replica -> replica.role() == ReplicaRole.LEADER)
                .isEmpty()) {
            leaderId = context.view.awaitLeader(SHARD);
        }
        long waitingCount = ClusterView.findReplica(report)
                .map(ReplicaStatus::waitingRequests)
                .orElse(0L);
        maxWaitingCount = Math.max(maxWaitingCount, waitingCount);
        if (waitingCount >= requiredCount && previousReport != null) {
            membershipChangeCount += getMembership(report).equals(getMembership(previousReport)) ? 0 : 1;
            configurationChangeCount += report.metadataVersion() - previousReport.metadataVersion();
        }
        previousReport = waitingCount >= requiredCount ? report : null;
    }

    private static List<List<Integer>> getMembership(StatusReport report) {
        ReplicaStatus replica = ClusterView.findReplica(report).orElseThrow();
        return List.of(replica.voters(), replica.learners());
    }

    /** Reads one balance in a closed loop. The future holds the last balance, or the first failure. */
    private CompletableFuture<Long> startReader(ScenarioContext context) {
        CompletableFuture<Long> completion = new CompletableFuture<>();
        readBalance(
                context,
                context.run.createTransfer(SHARD, ScenarioContext.RECORD_BYTES).debitAccount(),
                completion);
        return completion;
    }

    private void readBalance(ScenarioContext context, long account, CompletableFuture<Long> completion) {
        long invokeMicros = context.run.getMicros();
        LedgerClient.getBalance(context.transport, account).whenComplete((balance, failure) -> {
            if (failure != null) {
                completion.completeExceptionally(failure);
                return;
            }
            context.run.getRecorder().recordRead(SHARD, account, invokeMicros, balance);
            if (stopped) {
                completion.complete(balance);
            } else {
                readBalance(context, account, completion);
            }
        });
    }
}
