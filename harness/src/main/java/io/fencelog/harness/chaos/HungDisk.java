package io.fencelog.harness.chaos;

import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.server.status.StatusReport;
import java.time.Duration;

/** Hangs the disk of a leader for longer than the 5 s within which the checker requires writes to resume. */
final class HungDisk implements Scenario {
    private static final Duration HANG_DURATION = Duration.ofSeconds(8);
    private static final int REPORTED_LAG_MILLIS = 5000;
    private static final int WRITE_COUNT = 100;

    @Override
    public void injectFaults(ScenarioContext context) {
        RecordedClient client = new RecordedClient(context);
        int leaderId = context.view.awaitLeader(SHARD);
        ActiveFault hang = context.injectFault(Fault.Action.SLOW_DISK, leaderId, Integer.MAX_VALUE);
        context.continueLoad(HANG_DURATION);
        context.requireSize(
                "writes committed while the disk hung", Futures.await(client.sendTransfers(WRITE_COUNT)), WRITE_COUNT);
        StatusReport report = context.view.fetchReport(leaderId);
        context.requireSize(
                "milliseconds of disk lag in the node's unhealthy status",
                report.healthy() ? 0 : report.diskLagMillis(),
                REPORTED_LAG_MILLIS);
        hang.heal();
        context.view.awaitHealthy();
    }
}
