package io.fencelog.harness.chaos;

import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.harness.proxy.ProxyClient;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.storage.file.FileName;
import io.fencelog.testkit.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Restarts a replica that is gigabytes behind, and repeatedly trims past the segment that it is fetching. */
final class CompactionRace implements Scenario {
    private static final int FETCHED_MEBIBYTES = 2048;
    private static final int TRIM_COUNT = 5;

    /** More than a segment, so that a trim covers the whole segment that is being fetched. */
    private static final int MIN_BURSTS_PER_TRIM = 18;

    /** What an unthrottled transfer fetches between a status and the trim. */
    private static final int MARGIN_BURSTS = 14;

    /** Limits the transfer to about 10 MB/s, at 2 MiB per round trip. */
    private static final int THROTTLE_DELAY_MILLIS = 190;

    /** The records after the donor's snapshot arrive by replication, and are no part of the transfer. */
    private static final long TAIL_BYTES = 3 * Setting.SNAPSHOT_INTERVAL_BYTES.getDefaultValue();

    /** The replica fetches in offset order, so it is at this offset minus its missing records. */
    private long gapEndOffset;

    @Override
    public void injectFaults(ScenarioContext context) {
        long requiredBytes = (long) context.options.scaleSize(FETCHED_MEBIBYTES) << 20;
        int trimCount = context.options.scaleSize(TRIM_COUNT);
        int replicaId = context.getFollowers(context.view.awaitLeader(SHARD)).get(0);
        List<Integer> donorIds = context.getFollowers(replicaId);

        ActiveFault kill = context.injectFault(Fault.Action.KILL, replicaId);
        List<Long> burstOffsets = writeBacklog(
                context,
                requiredBytes
                        + TAIL_BYTES
                        + trimCount * (getBurstsPerTrim(context) + 1L) * ScenarioContext.BURST_BYTES);

        // The first trim meets a throttled transfer, so that a small transfer cannot end before it.
        ProxyClient.RuleHandle throttle = context.proxy.addRule(
                LinkRule.createImpairment(Link.createOneWay(List.of(replicaId), donorIds), THROTTLE_DELAY_MILLIS, 0)
                        .withTrafficClass(TrafficClass.BULK));
        kill.heal();
        double restartSecond = context.run.getSecond();
        gapEndOffset = locateGapEnd(context, replicaId, burstOffsets.get(0));
        long initialCompactedCount =
                context.view.fetchCounter(replicaId, ReplicaMetrics.Event.CATCH_UP_COMPACTED_RECORDS);
        long deletedCount = compactFetchedSegments(context, replicaId, burstOffsets);
        throttle.endRule();
        for (int index = 1; index < trimCount; index++) {
            deletedCount += compactFetchedSegments(context, replicaId, burstOffsets);
        }
        context.view.awaitReplica(replicaId, "every retained record", replica -> replica.problem() == null);
        context.progress.accept(
                String.format(Locale.ROOT, "caught up in %.1f s", context.run.getSecond() - restartSecond));

        context.requireSize(
                "bytes fetched by the restarted node",
                context.view.fetchCounter(replicaId, ReplicaMetrics.Event.CATCH_UP_BYTES),
                requiredBytes);
        context.requireSize("segment files deleted on its donors during the transfer", deletedCount, donorIds.size());
        context.requireSize(
                "records compacted before it could fetch them",
                context.view.fetchCounter(replicaId, ReplicaMetrics.Event.CATCH_UP_COMPACTED_RECORDS)
                        - initialCompactedCount,
                1);
        // The checker then reads the final log from the fetched segments.
        context.transferLeader(replicaId);
    }

    private static int getBurstsPerTrim(ScenarioContext context) {
        return MIN_BURSTS_PER_TRIM + context.options.scaleSize(MARGIN_BURSTS);
    }

    /** Returns the shard's end offset after each burst, which maps bytes to offsets. */
    private static List<Long> writeBacklog(ScenarioContext context, long byteCount) {
        List<Long> endOffsets = new ArrayList<>();
        context.writeLargeRecords(
                byteCount,
                () -> endOffsets.add(
                        Futures.await(context.transport.describe(SHARD)).endOffset()));
        return endOffsets;
    }

    /** Status shows only the length of the gap, so a trim at {@code startOffset} gives it a known start. */
    private static long locateGapEnd(ScenarioContext context, int replicaId, long startOffset) {
        context.trimLog(startOffset);
        ReplicaStatus status = context.view.awaitReplica(
                replicaId,
                "a snapshot and a gap in its log",
                replica -> replica.trimOffset() == startOffset && replica.missingRecords() > 0);
        return startOffset + status.missingRecords();
    }

    /** Trims ahead of the transfer, and returns the segments that donors deleted before the transfer ended. */
    private long compactFetchedSegments(ScenarioContext context, int replicaId, List<Long> burstOffsets) {
        List<DataFiles> donors = context.getFollowers(replicaId).stream()
                .map(nodeId -> DataFiles.of(context.cluster, nodeId))
                .toList();
        List<List<Path>> segmentsByDonor = donors.stream()
                .map(donor -> donor.listFiles(FileName.Kind.SEGMENT))
                .toList();
        long missingCount = context.view.fetchReplica(replicaId).missingRecords();
        long fetchOffset = gapEndOffset - missingCount;
        Optional<Long> trimOffset = burstOffsets.stream()
                .filter(offset -> offset > fetchOffset)
                .skip(getBurstsPerTrim(context))
                .findFirst();
        if (trimOffset.isEmpty()) {
            return 0;
        }
        context.trimLog(trimOffset.get());
        Polling.waitUntil(
                ClusterView.TIMEOUT,
                () -> "every donor to delete a segment below offset " + trimOffset.get(),
                () -> segmentsByDonor.stream()
                        .allMatch(segments -> segments.stream().anyMatch(Files::notExists)));
        long deletedCount = segmentsByDonor.stream()
                .flatMap(List::stream)
                .filter(Files::notExists)
                .count();
        ReplicaStatus trimmed =
                context.view.awaitReplica(replicaId, "the trim", replica -> replica.trimOffset() >= trimOffset.get());
        return trimmed.missingRecords() > 0 ? deletedCount : 0;
    }
}
