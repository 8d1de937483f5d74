package io.fencelog.raft;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.RaftMessage;
import java.util.List;

/** Answers the requests of a peer's {@link Recovery}. Any replica does so, a recovering one too. */
final class RecoveryDonor {
    private final ShardContext context;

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

    RaftMessage answerFetch(RaftMessage.LogFetch fetch) {
        RaftLog log = context.log();
        long previousIndex = fetch.previousIndex();
        boolean snapshotRequired = previousIndex != RaftMessage.LogFetch.PROBE && previousIndex < log.getBaseIndex();
        List<LogEntry> entries = List.of();
        EntryDigest previous = EntryDigest.UNKNOWN;
        if (previousIndex >= log.getBaseIndex()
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
