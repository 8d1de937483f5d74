package io.fencelog.raft;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Answers the requests of a peer's {@link Recovery}. Any replica does so, a recovering one too. */
final class RecoveryDonor {
    private final ShardContext context;
    private final Int2ObjectHashMap<ServedFetch> lastFetchesByPeer = new Int2ObjectHashMap<>();

    private record ServedFetch(long nonce, RaftMessage repeatedAnswer) {}

    RecoveryDonor(ShardContext context) {
        this.context = context;
    }

    RaftMessage answerProbe(int senderId, RaftMessage.Probe probe, Role role) {
        RaftLog log = context.log();
        Membership committed = log.getMembershipAt(log.getCommitIndex());
        return new RaftMessage.ProbeReply(
                context.shard(),
                context.getTerm(),
                probe.nonce(),
                log.getLastIndex(),
                log.getLastTerm(),
                log.getCommitIndex(),
                context.getPeers().getObservedDiskPosition(senderId),
                role.getLeaderId() != NodeInfo.NO_NODE,
                role instanceof Leader leader && leader.hasCompleteMajority(committed.voters()),
                committed);
    }

    /**
     * Invariant: the entries for one nonce are sent once. A peer repeats its fetch while the answer is queued, so further
     * copies would lengthen that queue, and cause further repetitions.
     */
    void onLogFetch(int senderId, RaftMessage.LogFetch fetch) {
        ServedFetch last = lastFetchesByPeer.get(senderId);
        long nonce = fetch.nonce();
        if (last != null && last.nonce() == nonce) {
            context.send(senderId, last.repeatedAnswer());
            return;
        }
        RaftMessage.LogChunk chunk = createChunk(fetch);
        RaftMessage repeatedAnswer = chunk.entries().isEmpty()
                ? chunk
                : new RaftMessage.LogChunk(
                        chunk.shard(), chunk.term(), nonce, RaftMessage.LogChunk.ALREADY_SENT, 0, 0, false, List.of());
        lastFetchesByPeer.put(senderId, new ServedFetch(nonce, repeatedAnswer));
        context.send(senderId, chunk);
    }

    private RaftMessage.LogChunk createChunk(RaftMessage.LogFetch fetch) {
        RaftLog log = context.log();
        long previousIndex = fetch.previousIndex();
        boolean snapshotRequired = previousIndex < log.getBaseIndex();
        List<LogEntry> entries = List.of();
        EntryDigest previous = EntryDigest.UNKNOWN;
        if (!snapshotRequired
                && previousIndex < fetch.lastIndex()
                && log.contains(fetch.lastIndex(), fetch.lastTerm())) {
            previous = log.getDigest(previousIndex);
            // Entries that were appended since the probe would otherwise cost another round trip.
            entries = log.getEntries(
                    previousIndex, log.getLastIndex(), context.node().chunkBytes());
        }
        return new RaftMessage.LogChunk(
                context.shard(),
                context.getTerm(),
                fetch.nonce(),
                previousIndex,
                previous.term(),
                previous.checksum(),
                snapshotRequired,
                entries);
    }
}
