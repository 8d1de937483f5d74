package io.fencelog.harness.chaos;

import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The steps of one named failure. An instance runs once. */
interface Scenario {
    /** The shard that scripted faults aim at. All shards carry load. */
    int SHARD = 0;

    /** Returns the keys of the workload file that differ from the peak workload. */
    default Map<String, Object> getWorkloadOverrides() {
        return Map.of();
    }

    /** Returns the faults that the run injects by itself, at their times. */
    default List<Fault> createSchedule(ScenarioOptions options) {
        return List.of();
    }

    /** Changes the rate or the times of the scaled peak workload. */
    default Workload adjustWorkload(Workload workload, ScenarioOptions options) {
        return workload;
    }

    /** Returns the second at which {@link #injectFaults} starts. */
    default double getFaultSecond(Workload workload) {
        return workload.warmupSeconds();
    }

    /** Runs under load. */
    void injectFaults(ScenarioContext context) throws IOException;

    /** Sets limits on the measured figures. */
    default void verifyResult(ScenarioContext context, BenchResult result) {}

    /** Runs after the load has ended and its history is checked. */
    default void verifyAfterLoad(ScenarioContext context) {}
}
