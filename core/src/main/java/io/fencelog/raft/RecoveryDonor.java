package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.List;

/** Answers the requests of a peer's {@link Recovery}. Any replica does so, a recovering one too. */
final class RecoveryDonor {
    private RecoveryDonor() {}

    static RaftMessage answerProbe(Raft raft, int senderId, RaftMessage.Probe probe) {
        RaftLog log = raft.log;
        return new RaftMessage.ProbeReply(
                raft.shard,
                raft.getTerm(),
                probe.nonce(),
                log.getLastIndex(),
                log.getLastTerm(),
                log.getCommitIndex(),
                raft.context.peers().getObservedDiskPosition(senderId),
                raft.getLeaderId() != NodeInfo.NO_NODE,
                log.getMembershipAt(log.getCommitIndex()));
    }

    static RaftMessage answerLogFetch(Raft raft, RaftMessage.LogFetch fetch) {
        RaftLog log = raft.log;
        long previousIndex = fetch.previousIndex();
        boolean snapshotRequired = previousIndex < log.getBaseIndex();
        List<LogEntry> entries = List.of();
        long previousTerm = 0;
        if (!snapshotRequired
                && previousIndex < fetch.lastIndex()
                && log.contains(fetch.lastIndex(), fetch.lastTerm())) {
            previousTerm = log.getTerm(previousIndex);
            // Entries that were appended since the probe would otherwise cost another round trip.
            entries = log.getEntries(previousIndex, log.getLastIndex(), raft.context.chunkBytes());
        }
        return new RaftMessage.LogChunk(
                raft.shard, raft.getTerm(), fetch.nonce(), previousIndex, previousTerm, snapshotRequired, entries);
    }
}
