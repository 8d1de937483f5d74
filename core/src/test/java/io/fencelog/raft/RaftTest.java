package io.fencelog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.RaftMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RaftTest {
    private final RaftGroup group = new RaftGroup(5);

    @BeforeEach
    void electFirstLeader() {
        assertThat(group.tryElect(1)).isTrue();
    }

    @Test
    void commitsOnlyOnceAMajorityHasFsynced() {
        List.of(1, 2, 3).forEach(nodeId -> group.get(nodeId).diskHung = true);
        long index = group.propose(1);
        assertThat(group.get(1).getCommitIndex()).isLessThan(index);

        group.get(3).diskHung = false;
        group.run(50);
        assertThat(group.get(1).getCommitIndex()).isEqualTo(index);
    }

    @Test
    void staleTailCannotWinAfterTheTermFence() {
        group.connectOnly(1, 2);
        group.propose(1);
        long staleIndex = group.propose(1);
        group.connectOnly(3, 4, 5);
        assertThat(group.tryElect(3)).isTrue();

        group.connectOnly(1, 2, 4, 5);
        assertThat(group.tryElect(1)).isFalse();
        assertThat(group.tryElect(4)).isTrue();
        assertThat(group.get(1).raft.getLog().getEntry(staleIndex).kind()).isEqualTo(LogEntry.Kind.BARRIER);
    }

    @Test
    void ordinaryStaleTailIsReplacedWithoutASave() {
        group.connectOnly(1, 2);
        long staleIndex = group.propose(1);
        group.connectOnly(3, 4, 5);
        assertThat(group.tryElect(3)).isTrue();

        group.connectOnly(2, 3, 4, 5);
        group.run(500);

        assertThat(group.get(2).getCommitIndex()).isGreaterThanOrEqualTo(staleIndex);
        assertThat(group.get(2).forkIndexes).isEmpty();
    }

    /** The leader's log reaches the reused term only after these entries. */
    @Test
    void tailOfTheLeadersTermIsKeptAgainstEntriesOfAnEarlierTerm() {
        RaftGroup.Member follower = group.get(2);
        RaftLog log = follower.raft.getLog();
        long term = follower.raft.getTerm();
        long index = log.getLastIndex();
        int checksum = log.getDigest(index).checksum();

        for (long entryTerm : List.of(term + 1, term)) {
            LogEntry entry = new LogEntry(index + 1, entryTerm, LogEntry.Kind.BARRIER, new byte[8]);
            follower.raft.onMessage(
                    3, new RaftMessage.AppendEntries(0, term + 1, index, term, checksum, 0, 0, true, List.of(entry)));
        }

        assertThat(follower.forkIndexes).containsExactly(index + 1);
        assertThat(log.getLastTerm()).isEqualTo(term + 1);
    }

    /** The message with the conflicting entries may be lost, or wait for a save, while pipelined ones follow it. */
    @Test
    void unverifiedTailIsNotCommittedOnItsTermAlone() {
        group.connectOnly(1, 2);
        long tailIndex = group.propose(1);
        RaftGroup.Member follower = group.get(2);
        long term = follower.raft.getTerm();
        int checksum = follower.raft.getLog().getDigest(tailIndex - 1).checksum();

        follower.raft.onMessage(
                3, new RaftMessage.AppendEntries(0, term + 1, tailIndex - 1, term, checksum, 0, 0, true, List.of()));
        follower.raft.onMessage(
                3,
                new RaftMessage.AppendEntries(
                        0, term + 1, tailIndex, term, EntryDigest.NO_CHECKSUM, tailIndex, 0, false, List.of()));

        assertThat(follower.getCommitIndex()).isLessThan(tailIndex);
    }

    @Test
    void doesNotCommitAnOlderTermByCountingReplicas() {
        group.connectOnly(1, 2);
        long oldIndex = group.propose(1);
        group.connectOnly(2, 3, 4);
        group.dropAlso(envelope -> envelope.message() instanceof RaftMessage.AppendEntries append
                && append.entries().stream().anyMatch(entry -> entry.index() > oldIndex));
        assertThat(group.tryElect(2)).isTrue();

        assertThat(group.get(3).raft.getLog().getDurableIndex()).isEqualTo(oldIndex);
        assertThat(group.get(4).raft.getLog().getDurableIndex()).isEqualTo(oldIndex);
        assertThat(group.get(2).getCommitIndex()).isLessThan(oldIndex);
    }

    @Test
    void confirmsNoReadAndStepsDownWithoutAMajority() {
        Leader leader = group.get(1).raft.getLeader();
        long firstRound = leader.requestReadRound();
        group.run(5);
        assertThat(leader.getConfirmedReadRound()).isEqualTo(firstRound);

        group.connectOnly(1, 2);
        leader.requestReadRound();
        group.run(700);
        assertThat(leader.getConfirmedReadRound()).isEqualTo(firstRound);
        assertThat(group.get(1).raft.getLeader()).isNull();
    }

    @Test
    void followerCutOffFromTheLeaderCausesNoElection() {
        long term = group.get(1).raft.getTerm();
        group.dropAlso(envelope -> envelope.senderId() == 1 && envelope.receiverId() == 5);

        assertThat(group.tryElect(5)).isFalse();
        assertThat(group.get(1).raft.getLeader()).isNotNull();
        assertThat(group.get(5).raft.getTerm()).isEqualTo(term);
    }

    @Test
    void sendsNoVoteBeforeItIsDurable() {
        group.connectOnly(2, 3, 4);
        group.get(4).diskHung = true;
        assertThat(group.tryElect(2)).isFalse();

        group.get(4).diskHung = false;
        assertThat(group.tryElect(2)).isTrue();
    }

    @Test
    void wipedReplicaVotesOnlyAfterARejoin() {
        group.connectOnly(1, 2, 3);
        long index = group.propose(1);
        group.connectOnly(3, 4, 5);
        group.get(3).durableCount = 0;
        group.get(3).restart();
        assertThat(group.tryElect(4)).isFalse();
        assertThat(group.get(4).raft.getLog().getLastIndex()).isLessThan(index);

        group.connectOnly(1, 3, 4, 5);
        assertThat(group.tryElect(1)).isTrue();
        assertThat(group.get(3).raft.isRecovering()).isFalse();
        assertThat(group.get(3).raft.getLog().getEntry(index).kind()).isEqualTo(LogEntry.Kind.COMMANDS);
    }

    @Test
    void recoveringReplicaDoesNotCountTowardACommit() {
        group.connectOnly(1, 2, 3);
        group.get(3).restart();
        long index = group.propose(1);

        assertThat(group.get(3).raft.getLog().getDurableIndex()).isEqualTo(index);
        assertThat(group.get(1).getCommitIndex()).isLessThan(index);
    }

    @Test
    void silentlyRolledBackReplicaCopiesTheBestLogBeforeItVotes() {
        int oldWriteCount = group.get(3).durableCount;
        group.connectOnly(1, 2, 3);
        long index = group.propose(1);
        group.get(3).durableCount = oldWriteCount;
        group.get(3).restart();
        group.connectOnly(2, 3, 4, 5);
        group.run(2500);
        assertThat(group.get(3).raft.isRecovering()).isFalse();

        group.connectOnly(3, 4, 5);
        assertThat(group.tryElect(4)).isFalse();
        assertThat(group.tryElect(3)).isTrue();
        assertThat(group.get(4).raft.getLog().getEntry(index).kind()).isEqualTo(LogEntry.Kind.COMMANDS);
    }

    @Test
    void transfersLeadershipWithoutATimeout() {
        assertThat(group.get(1).raft.getLeader().transferTo(4)).isTrue();
        group.run(5);
        assertThat(group.get(1).raft.getLeaderId()).isEqualTo(4);
    }

    @Test
    void allowsOneMembershipChangeAtATime() {
        Leader leader = group.get(1).raft.getLeader();
        leader.changeMembership(new Membership(2, List.of(1, 2, 3, 4), List.of()));
        assertThat(leader.canChangeMembership()).isFalse();
        group.run(5);
        assertThat(leader.canChangeMembership()).isTrue();
    }
}
