package io.fencelog.node.startup;

import io.fencelog.node.peer.DiskPositions;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.storage.CommitMark;
import io.fencelog.storage.StoredLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers the requests of recovering peers from the WAL, while this node loads its replicas. The peers wait for the end
 * of the load only if they need an entry that has left the WAL.
 */
final class StartupDonor {
    private static final int CHUNK_BYTES = 256 << 10;

    private final PeerNetwork network;
    private final DiskPositions positions;
    private final Map<Integer, StoredLog> logsByShard = new HashMap<>();
    private final Map<Integer, CommitMark> marksByShard = new HashMap<>();

    /** Reads the storage, so it must precede the construction of the {@code Node}. */
    StartupDonor(NodeEnvironment environment) {
        network = environment.network();
        positions = new DiskPositions(environment.storage(), environment.time());
        environment.storage().getShards().forEach((shard, store) -> logsByShard.put(shard, store.getStoredLog()));
        CommitMark.readMarks(environment.storage()).forEach(mark -> marksByShard.put(mark.shard(), mark));
    }

    /** Does not answer if the WAL lacks the term of the last entry. */
    void onProbe(int senderId, RaftMessage.Probe probe) {
        StoredLog log = getLog(probe.shard());
        long lastTerm = findLastTerm(probe.shard());
        if (lastTerm < 0) {
            return;
        }
        network.send(
                senderId,
                TrafficClass.CONTROL,
                new RaftMessage.ProbeReply(
                        probe.shard(),
                        Math.max(log.term(), lastTerm),
                        probe.nonce(),
                        log.getLastIndex(),
                        lastTerm,
                        0,
                        positions.getPeerPosition(senderId),
                        false,
                        false,
                        Membership.EMPTY,
                        RaftMessage.SenderState.LOADING));
    }

    /** Sends no entries unless the WAL holds the digest of the preceding one, which the peer compares. */
    void onLogFetch(int senderId, RaftMessage.LogFetch fetch) {
        StoredLog log = getLog(fetch.shard());
        long previousIndex = fetch.previousIndex();
        EntryDigest previous = findDigest(log, previousIndex);
        boolean isAvailable = previous.isKnown()
                && previousIndex < fetch.lastIndex()
                && fetch.lastIndex() <= log.getLastIndex()
                && log.getEntry(fetch.lastIndex()).term() == fetch.lastTerm();
        network.send(
                senderId,
                RaftMessage.LogFetch.getAnswerClass(fetch.nonce()),
                new RaftMessage.LogChunk(
                        fetch.shard(),
                        Math.max(log.term(), findLastTerm(fetch.shard())),
                        fetch.nonce(),
                        previousIndex,
                        previous.term(),
                        previous.checksum(),
                        false,
                        false,
                        isAvailable ? copyChunk(log, previousIndex) : List.of()));
    }

    /** Answers only for the last entry that has left the WAL, about which a peer asks if a chunk follows it without its checksum. */
    void onDigestFetch(int senderId, CatchUpMessage.DigestFetch fetch) {
        StoredLog log = getLog(fetch.shard());
        EntryDigest digest = findDigest(log, fetch.index());
        if (fetch.index() != log.syncedIndex() || log.syncedDigest().isKnown() || !digest.isKnown()) {
            return;
        }
        // The keys and the abandoned data are unknown, so the reply has the values with which a peer keeps its files.
        network.send(
                senderId,
                TrafficClass.CONTROL,
                new CatchUpMessage.DigestReply(
                        fetch.shard(),
                        fetch.nonce(),
                        findLastTerm(fetch.shard()),
                        false,
                        false,
                        true,
                        digest,
                        new CatchUpMessage.LogExtent(log.getLastIndex(), log.syncedIndex(), 0, 0, 0)));
    }

    /** Manifests before format 5 have no digest. No term begins with commands, so such an entry has the term of its predecessor. */
    private static EntryDigest findDigest(StoredLog log, long index) {
        EntryDigest digest = log.findDigest(index);
        if (digest.isKnown() || index != log.syncedIndex() || log.tail().isEmpty()) {
            return digest;
        }
        LogEntry next = log.getEntry(index + 1).detachData();
        return next.kind() == LogEntry.Kind.COMMANDS ? new EntryDigest(next.term(), EntryDigest.NO_CHECKSUM) : digest;
    }

    private static List<LogEntry> copyChunk(StoredLog log, long previousIndex) {
        List<LogEntry> entries = new ArrayList<>();
        long bytes = 0;
        for (long index = previousIndex + 1; index <= log.getLastIndex() && bytes < CHUNK_BYTES; index++) {
            entries.add(log.getEntry(index).detachData());
            bytes += log.getEntry(index).length();
        }
        return entries;
    }

    /** Returns a negative number if only a segment or a snapshot holds that term. */
    private long findLastTerm(int shard) {
        StoredLog log = getLog(shard);
        if (log.getLastIndex() == 0) {
            return 0;
        }
        if (!log.tail().isEmpty()) {
            return log.getEntry(log.getLastIndex()).term();
        }
        CommitMark mark = marksByShard.get(shard);
        return mark != null && mark.index() == log.getLastIndex()
                ? mark.term()
                : log.syncedDigest().term();
    }

    private StoredLog getLog(int shard) {
        return logsByShard.getOrDefault(shard, StoredLog.EMPTY);
    }
}
