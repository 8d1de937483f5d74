package io.fencelog.raft;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import java.util.List;
import org.agrona.collections.IntHashSet;

/** Answers the requests of a peer's {@link Recovery}. Any replica does so, a recovering one too. */
final class RecoveryDonor {
    private final ShardContext context;

    /** The peers whose entries are being read from storage. */
    private final IntHashSet readingPeerIds = new IntHashSet();

    /** {@code term} precedes the read, so that entries of a lost history never carry the term of a later generation. */
    private record Answer(int peerId, RaftMessage.LogFetch fetch, long term) {}

    RecoveryDonor(ShardContext context) {
        this.context = context;
    }

    RaftMessage answerProbe(int senderId, RaftMessage.Probe probe, Role role, boolean recovered) {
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
                committed,
                recovered ? RaftMessage.SenderState.RECOVERED : RaftMessage.SenderState.RECOVERING);
    }

    /** Invariant: no answer to a probe precedes the chunk, so the peer fetches that again only if it was lost. */
    void onLogFetch(int senderId, RaftMessage.LogFetch fetch) {
        if (readingPeerIds.contains(senderId)) {
            return;
        }
        RaftLog log = context.log();
        long previousIndex = fetch.previousIndex();
        Answer answer = new Answer(senderId, fetch, context.getTerm());
        if (previousIndex == RaftMessage.LogFetch.PROBE) {
            sendChunk(answer, EntryDigest.UNKNOWN, false, List.of());
        } else if (previousIndex < log.getBaseIndex()) {
            sendEvictedEntries(answer);
        } else if (previousIndex < fetch.lastIndex() && log.contains(fetch.lastIndex(), fetch.lastTerm())) {
            sendCachedEntries(answer);
        } else {
            sendChunk(answer, EntryDigest.UNKNOWN, false, List.of());
        }
    }

    private void sendCachedEntries(Answer answer) {
        RaftLog log = context.log();
        long previousIndex = answer.fetch().previousIndex();
        TrafficClass answerClass =
                RaftMessage.LogFetch.getAnswerClass(answer.fetch().nonce());
        boolean continued = true;
        for (int count = 1; continued; count++) {
            // Entries that were appended since the probe would otherwise cost another round trip.
            List<LogEntry> entries = log.getEntries(
                    previousIndex, log.getLastIndex(), context.node().chunkBytes());
            continued = count < answer.fetch().chunkCount()
                    && previousIndex + entries.size() < answer.fetch().lastIndex()
                    && !context.state().isAwaitingFsync()
                    && !context.getPeers().isConnectionCongested(answer.peerId(), answerClass);
            sendChunk(answer, previousIndex, log.getDigest(previousIndex), false, continued, entries);
            previousIndex += entries.size();
        }
    }

    private void sendEvictedEntries(Answer answer) {
        long previousIndex = answer.fetch().previousIndex();
        boolean replacesSnapshot = context.owner().isLogReplacingSnapshot(previousIndex);
        if (!replacesSnapshot && !context.owner().isLogCheaperThanSnapshot(previousIndex)) {
            sendChunk(answer, EntryDigest.UNKNOWN, true, List.of());
            return;
        }
        readingPeerIds.add(answer.peerId());
        context.owner().readAppliedEntries(previousIndex, context.node().chunkBytes(), stored -> {
            readingPeerIds.remove(answer.peerId());
            if (stored.size() < 2) {
                sendChunk(answer, EntryDigest.UNKNOWN, true, List.of());
            } else {
                sendChunk(answer, EntryDigest.of(stored.get(0)), replacesSnapshot, stored.subList(1, stored.size()));
            }
        });
    }

    private void sendChunk(Answer answer, EntryDigest previous, boolean snapshotRequired, List<LogEntry> entries) {
        sendChunk(answer, answer.fetch().previousIndex(), previous, snapshotRequired, false, entries);
    }

    private void sendChunk(
            Answer answer,
            long previousIndex,
            EntryDigest previous,
            boolean snapshotRequired,
            boolean continued,
            List<LogEntry> entries) {
        context.send(
                answer.peerId(),
                new RaftMessage.LogChunk(
                        context.shard(),
                        answer.term(),
                        answer.fetch().nonce(),
                        previousIndex,
                        previous.term(),
                        previous.checksum(),
                        snapshotRequired,
                        continued,
                        entries));
    }
}
