package io.fencelog.raft;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Answers the requests of a peer's {@link Recovery}. Any replica does so, a recovering one too. */
final class RecoveryDonor {
    private final ShardContext context;
    private final Int2ObjectHashMap<ServedFetch> lastFetchesByPeer = new Int2ObjectHashMap<>();

    private final class ServedFetch {
        final int peerId;
        final RaftMessage.LogFetch fetch;

        /** The term before the read, so that entries of a lost history never carry the term of a later generation. */
        final long term = context.getTerm();

        /** Null while the entries are being read. */
        @Nullable
        RaftMessage repeatedAnswer;

        ServedFetch(int peerId, RaftMessage.LogFetch fetch) {
            this.peerId = peerId;
            this.fetch = fetch;
        }
    }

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
        if (last != null && last.fetch.nonce() == fetch.nonce()) {
            if (last.repeatedAnswer != null) {
                context.send(senderId, last.repeatedAnswer);
            }
            return;
        }
        ServedFetch served = new ServedFetch(senderId, fetch);
        lastFetchesByPeer.put(senderId, served);
        RaftLog log = context.log();
        long previousIndex = fetch.previousIndex();
        if (previousIndex < log.getBaseIndex()) {
            sendEvictedEntries(served);
        } else if (previousIndex < fetch.lastIndex() && log.contains(fetch.lastIndex(), fetch.lastTerm())) {
            // Entries that were appended since the probe would otherwise cost another round trip.
            List<LogEntry> entries = log.getEntries(
                    previousIndex, log.getLastIndex(), context.node().chunkBytes());
            sendChunk(served, log.getDigest(previousIndex), false, entries);
        } else {
            sendChunk(served, EntryDigest.UNKNOWN, false, List.of());
        }
    }

    private void sendEvictedEntries(ServedFetch served) {
        long previousIndex = served.fetch.previousIndex();
        if (!context.owner()
                .isLogCheaperThanSnapshot(previousIndex, context.log().getBaseIndex())) {
            sendChunk(served, EntryDigest.UNKNOWN, true, List.of());
            return;
        }
        context.owner().readAppliedEntries(previousIndex, context.node().chunkBytes(), stored -> {
            if (stored.size() < 2) {
                sendChunk(served, EntryDigest.UNKNOWN, true, List.of());
            } else {
                sendChunk(served, EntryDigest.of(stored.get(0)), false, stored.subList(1, stored.size()));
            }
        });
    }

    private void sendChunk(ServedFetch served, EntryDigest previous, boolean snapshotRequired, List<LogEntry> entries) {
        long nonce = served.fetch.nonce();
        RaftMessage chunk = new RaftMessage.LogChunk(
                context.shard(),
                served.term,
                nonce,
                served.fetch.previousIndex(),
                previous.term(),
                previous.checksum(),
                snapshotRequired,
                entries);
        served.repeatedAnswer = entries.isEmpty()
                ? chunk
                : new RaftMessage.LogChunk(
                        context.shard(), served.term, nonce, RaftMessage.LogChunk.ALREADY_SENT, 0, 0, false, List.of());
        context.send(served.peerId, chunk);
    }
}
