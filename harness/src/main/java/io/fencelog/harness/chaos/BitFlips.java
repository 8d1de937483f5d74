package io.fencelog.harness.chaos;

import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.api.internal.Futures;
import io.fencelog.harness.bench.fault.ActiveFault;
import io.fencelog.harness.bench.workload.Fault;
import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.protocol.Setting;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Flips a bit in a segment, a snapshot and then the WAL of two stopped nodes, and makes each lead and serve the data. */
final class BitFlips implements Scenario {
    /** Twice the default snapshot interval, which also moves the earlier records into a segment. */
    private static final long FILLER_BYTES = 2 * Setting.SNAPSHOT_INTERVAL_BYTES.getDefaultValue();

    private interface DamageLocator {
        List<DataFiles.Position> findPositions(DataFiles files) throws IOException;
    }

    private record StoredRecord(long offset, Transfer transfer) {}

    @Override
    public void injectFaults(ScenarioContext context) throws IOException {
        List<Integer> nodeIds =
                context.getFollowers(context.view.awaitLeader(SHARD)).subList(0, 2);
        RecordedClient client = new RecordedClient(context);
        StoredRecord old = storeRecord(context, client, nodeIds);
        context.writeLargeRecords(FILLER_BYTES);
        nodeIds.forEach(
                nodeId -> context.view.awaitReplica(nodeId, "a snapshot", replica -> replica.snapshotIndex() > 0));

        damageNodes(
                context,
                "segment",
                nodeIds,
                old,
                files -> files.findTransfer(
                        old.transfer(), FileName.Kind.OPEN, FileName.Kind.SEGMENT, FileName.Kind.WAL));
        damageNodes(context, "snapshot", nodeIds, old, BitFlips::findSnapshotMiddles);
        StoredRecord recent = storeRecord(context, client, nodeIds);
        damageNodes(
                context,
                "WAL",
                nodeIds,
                recent,
                files -> files.findTransfer(recent.transfer(), FileName.Kind.WAL, FileName.Kind.RESERVE_WAL));
    }

    private static StoredRecord storeRecord(ScenarioContext context, RecordedClient client, List<Integer> nodeIds) {
        Transfer transfer = client.createTransfer();
        long offset = ((Committed) Futures.await(client.sendTransfer(transfer))).offset();
        nodeIds.forEach(nodeId ->
                context.view.awaitReplica(nodeId, "offset " + offset, replica -> replica.endOffset() > offset));
        return new StoredRecord(offset, transfer);
    }

    private static List<DataFiles.Position> findSnapshotMiddles(DataFiles files) throws IOException {
        List<DataFiles.Position> positions = new ArrayList<>();
        for (Path file : files.listFiles(FileName.Kind.SNAPSHOT)) {
            positions.add(new DataFiles.Position(file, Files.size(file) / 2));
        }
        positions.removeIf(position -> position.byteIndex() == 0);
        return positions;
    }

    private static void damageNodes(
            ScenarioContext context,
            String fileKind,
            List<Integer> nodeIds,
            StoredRecord expected,
            DamageLocator locator)
            throws IOException {
        List<ActiveFault> stops = context.injectFaults(Fault.Action.STOP, nodeIds);
        Set<Integer> damagedIds = new TreeSet<>();
        for (int nodeId : nodeIds) {
            for (DataFiles.Position position : locator.findPositions(DataFiles.of(context.cluster, nodeId))) {
                position.flipBit();
                damagedIds.add(nodeId);
            }
        }
        stops.forEach(ActiveFault::heal);
        int intactCount = 0;
        for (int nodeId : damagedIds) {
            context.transferLeader(nodeId);
            LogRecord served = Futures.await(context.transport.read(SHARD, expected.offset(), 1))
                    .records()
                    .get(0);
            intactCount += Arrays.equals(served.payload(), expected.transfer().payload()) ? 1 : 0;
        }
        context.view.awaitHealthy();
        context.requireSize(
                "nodes that led and served intact data after a flipped bit in the " + fileKind,
                intactCount,
                nodeIds.size());
    }
}
