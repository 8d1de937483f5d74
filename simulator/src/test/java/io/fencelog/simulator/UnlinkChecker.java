package io.fencelog.simulator;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.Replica;
import io.fencelog.replica.state.CommittedTerms;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.FileContents;
import io.fencelog.storage.FileContents.Item;
import io.fencelog.storage.FileContents.StoredKey;
import io.fencelog.storage.FileContents.StoredRecord;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Requires that each acknowledged record and key of a file is in the fsynced bytes of some file after that file is
 * deleted, renamed or truncated, unless it is trimmed or expired. It reads the files themselves, so it covers untrusted
 * replicas, start-up, offline tools and lost history, and excuses exactly the bytes that a fault has destroyed.
 */
final class UnlinkChecker {
    /** The generation of a record whose own append was not answered. Every trim covers it. */
    private static final long UNKNOWN_GENERATION = Long.MAX_VALUE;

    private final SimulatedCluster cluster;
    private final FileContents contents = new FileContents(SimulatedCluster.CLUSTER_ID, this::mayHaveCommitted);

    /** The records that were acknowledged after the {@link CommittedLog} ended. */
    private final Map<RequestId, Position> acknowledgedPositions = new HashMap<>();

    private final Set<StoredKey> acknowledgedKeys = new HashSet<>();

    /** A trim in a later generation covers only the records that survived. */
    private final Map<History, Long> trimOffsets = new HashMap<>();

    private final Map<Integer, Long> horizonMillisByShard = new HashMap<>();

    /** The shard of each table of terms that a replica had at a reply after the {@link CommittedLog} ended. */
    private final IdentityHashMap<CommittedTerms, Integer> shardsByTerms = new IdentityHashMap<>();

    private record History(int shard, long generation) {}

    private record Position(History history, long offset) {}

    UnlinkChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void recordReply(int shard, Request request, Reply reply) {
        if (!(reply instanceof Reply.Applied || reply instanceof Reply.Verdicts)) {
            return;
        }
        if (cluster.isHistoryLossPermitted()) {
            for (SimulatedNode node : cluster.getNodes()) {
                node.findReplica(shard)
                        .ifPresent(replica ->
                                shardsByTerms.put(ReplicaChecker.readState(replica, ShardState::getTerms), shard));
            }
        }
        if (request instanceof Request.Replay replay) {
            recordReply(shard, replay.request(), reply);
        } else if (request instanceof Command.Append append) {
            RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
            recordVerdicts(shard, batch.decodeSession(), batch.getFirstSequence(), batch.getRecordCount(), reply);
        } else if (request instanceof Command.Resolve resolve) {
            recordVerdicts(shard, resolve.session(), resolve.firstSequence(), resolve.count(), reply);
        }
    }

    /** Runs {@code removal}, which may remove contents of the files {@code names} of {@code node}. */
    void checkRemoval(SimulatedNode node, List<String> names, Runnable removal) throws IOException {
        if (cluster.isHistoryLossPermitted()) {
            node.getReplicas().forEach(this::recordRetention);
        }
        List<Item> missing = new ArrayList<>();
        for (String name : names) {
            missing.addAll(contents.readItems(node.disk.getFiles(), name));
        }
        removal.run();

        missing.removeIf(item -> !isRequired(item));
        removeStoredItems(node, missing);
        for (SimulatedNode peer : cluster.getNodes()) {
            if (peer != node) {
                removeStoredItems(peer, missing);
            }
        }
        if (!missing.isEmpty()) {
            throw new Violation(
                    "unlink-keeps-a-copy",
                    "node=%d removed files=%s with the only copy of %d acknowledged records and keys, such as %s"
                            .formatted(node.id, names, missing.size(), missing.get(0)));
        }
    }

    /** An entry that no history has committed is no copy, although a retry of its request may have been acknowledged. */
    private boolean mayHaveCommitted(int shard, LogEntry entry) {
        if (!cluster.isHistoryLossPermitted() || shard == ClusterMetadata.METADATA_SHARD) {
            return true;
        }
        Stream<CommittedTerms> laterTerms =
                shardsByTerms.keySet().stream().filter(terms -> shardsByTerms.get(terms) == shard);
        return Stream.concat(Stream.of(cluster.getLog(shard).getState().getTerms()), laterTerms)
                .filter(terms -> terms.findFirstTermFrom(0) > 0)
                .anyMatch(terms -> terms.isCommitted(entry) || terms.isUndecided(entry));
    }

    /** Within the tolerated faults, a lost-history file is no copy, because no replica serves its records again. */
    private void removeStoredItems(SimulatedNode node, List<Item> missing) throws IOException {
        if (missing.isEmpty()) {
            return;
        }
        MemoryDisk disk = node.disk.getFiles();
        for (String name : disk.listFilesByChangeTime()) {
            if (!missing.isEmpty() && (cluster.isHistoryLossPermitted() || !name.startsWith("lost-history_"))) {
                missing.removeAll(contents.readItems(disk, name));
            }
        }
    }

    private void recordVerdicts(int shard, SessionId session, long firstSequence, int count, Reply reply) {
        if (session.isKeyed()) {
            acknowledgedKeys.add(new StoredKey(shard, KeyId.of(session, firstSequence)));
        }
        for (int index = 0; index < count && cluster.isHistoryLossPermitted(); index++) {
            long offset = reply instanceof Reply.Verdicts verdicts
                    ? verdicts.verdicts().get(index).offset()
                    : RecordVerdict.ofFirstRecord(reply).offset() + index;
            RequestId id = new RequestId(session.clientId(), shard, session.epoch(), firstSequence + index);
            if (reply instanceof Reply.Applied) {
                long generation = cluster.findLeader(shard)
                        .flatMap(node -> node.findReplica(shard))
                        .map(leader -> Generation.of(leader.getTerm()))
                        .orElse(UNKNOWN_GENERATION);
                recordPosition(id, generation, offset);
            } else if (offset >= 0 && !acknowledgedPositions.containsKey(id)) {
                recordPosition(id, UNKNOWN_GENERATION, offset);
            }
        }
    }

    private void recordPosition(RequestId id, long generation, long offset) {
        History history = new History(id.shard(), generation);
        trimOffsets.putIfAbsent(history, 0L);
        acknowledgedPositions.put(id, new Position(history, offset));
    }

    private void recordRetention(Replica replica) {
        int shard = replica.getShard();
        long horizonMillis =
                ReplicaChecker.readState(replica, state -> state.getKeys().getHorizonMillis());
        horizonMillisByShard.merge(shard, horizonMillis, Math::max);
        trimOffsets.putIfAbsent(new History(shard, 0), 0L);
        trimOffsets.replaceAll((history, offset) -> history.shard() != shard
                ? offset
                : Math.max(offset, ReplicaChecker.readState(replica, state -> findTrimOffset(state, history))));
    }

    private static long findTrimOffset(ShardState state, History history) {
        Reply.Failure refusal = state.findOffsetRefusal(history.generation(), state.getTrimOffset());
        return refusal != null && refusal.details() instanceof FailureDetails.SurvivingHistory surviving
                ? surviving.survivingOffset()
                : state.getTrimOffset();
    }

    private boolean isRequired(Item item) {
        if (item instanceof StoredKey key) {
            CommittedLog committed = cluster.getLog(key.shard());
            long horizonMillis = Math.max(
                    committed.getState().getKeys().getHorizonMillis(),
                    horizonMillisByShard.getOrDefault(key.shard(), 0L));
            return acknowledgedKeys.contains(key) && !committed.getKeyExpiries().isExpired(key.id(), horizonMillis);
        }
        RequestId id = ((StoredRecord) item).id();
        CommittedLog log = cluster.getLog(id.shard());
        Position position = acknowledgedPositions.getOrDefault(
                id, new Position(new History(id.shard(), 0), log.getHistory().findOffset(id)));
        return position.offset()
                >= Math.max(log.getState().getTrimOffset(), trimOffsets.getOrDefault(position.history(), 0L));
    }
}
