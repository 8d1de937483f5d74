package io.fencelog.protocol;

import java.util.List;

/** A consensus or recovery message between two replicas of one shard. */
public sealed interface RaftMessage extends PeerMessage {
    int shard();

    /** Returns the sender's current term. */
    long term();

    /** A message that travels only in a {@link PeerMessage.Bundle}. */
    sealed interface Row extends RaftMessage {}

    /**
     * Replicates entries. Without entries it carries only {@code commitIndex} and {@code readRound}.
     *
     * @param previousChecksum as in {@link EntryDigest}; omitted while the follower is known to match
     */
    record AppendEntries(
            int shard,
            long term,
            long previousIndex,
            long previousTerm,
            int previousChecksum,
            long commitIndex,
            long readRound,
            boolean replyRequired,
            List<LogEntry> entries)
            implements Row {}

    /**
     * Reports a follower's progress.
     *
     * @param index if accepted, the durable prefix that matches the leader; otherwise the highest index that may match
     * @param indexTerm if rejected, the follower's term at {@code index}
     */
    record AppendReply(
            int shard,
            long term,
            long bootId,
            boolean accepted,
            long index,
            long indexTerm,
            long readRound,
            boolean recovering,
            boolean rejoinRequested,
            boolean historyComplete)
            implements Row {}

    /**
     * Tells a follower that the leader has fsynced its log through {@code index}, and that it is a majority together with any {@code requiredCount} of
     * {@code followerIds}. Those exchange {@link StoredNotice}s, commit what that many of them have fsynced, and then answer as to a {@link ResultQuery}.
     *
     * @param nearCount how many of the first {@code followerIds} are in the leader's region; it decides only who gets a notice
     */
    record CommitRequest(
            int shard,
            long term,
            long leaderBootId,
            long index,
            int requiredCount,
            int nearCount,
            List<Integer> followerIds)
            implements Row {
        /** Returns whether a majority remains without any two of the followers. Only then are some notices omitted. */
        public boolean hasSpareFollowers() {
            return followerIds.size() >= requiredCount + 2;
        }
    }

    /** Tells another follower of a {@link CommitRequest} that the sender has recovered, and has fsynced that leader's log through {@code index}. */
    record StoredNotice(int shard, long term, long leaderBootId, long index) implements Row {}

    /** Tells a follower that {@code index} is committed, and asks for a {@link ResultReport} once it has applied that entry. */
    record ResultQuery(int shard, long term, long index) implements Row {}

    /**
     * The hash of all results that the sender's state machine has returned through the entry at {@code index}. It holds in every term, so {@code term} is 0.
     *
     * @param backlogMillis for how long the sender has had unanswered queries without interruption
     */
    record ResultReport(int shard, long term, long index, long resultsHash, int backlogMillis, boolean copied)
            implements Row {}

    /**
     * Tells a follower the {@code commitIndex}, and asks it to run clients' {@code queries} after the entry at {@code index}, or at once if it is further.
     *
     * @param answerHash that of all the leader's answers
     * @param recovery whether the only query is instead a page of stored entries, and its answer the hash of their messages
     */
    record QueryCheck(
            int shard,
            long term,
            long commitIndex,
            long index,
            long checkId,
            long answerHash,
            boolean recovery,
            List<byte[]> queries)
            implements Row {
        public int countQueryBytes() {
            int byteCount = 0;
            for (byte[] query : queries) {
                byteCount += query.length;
            }
            return byteCount;
        }
    }

    /**
     * Answers the {@link QueryCheck} of {@code checkTerm} from the state at {@code index}. The sender's term may not be durable, so {@code term} is 0.
     * Like the {@code readRound} of an {@link AppendReply}, it shows that the sender was a recovered follower in {@code checkTerm} when the check arrived.
     *
     * @param copied whether the state derives from a peer's snapshot, and no majority has confirmed it since
     * @param answer empty if the leader has it, or if the check has several queries
     */
    @SuppressWarnings("ArrayRecordComponent")
    record QueryReport(
            int shard,
            long term,
            long checkTerm,
            long checkId,
            long index,
            long answerHash,
            boolean copied,
            byte[] answer)
            implements Row {
        /** The {@code answerHash} of a check in which a query threw. */
        public static final long FAILED = 0;
    }

    /** Requests a vote in {@code term}, or a PreVote for {@code term + 1}. The reply echoes {@code nonce}. */
    record VoteRequest(int shard, long term, long nonce, boolean preVote, long lastIndex, long lastTerm)
            implements RaftMessage {}

    /** Answers a {@link VoteRequest}. */
    record VoteReply(int shard, long term, long nonce, boolean granted) implements RaftMessage {}

    /** Transfers leadership: the receiver starts an election without a PreVote. */
    record TimeoutNow(int shard, long term) implements RaftMessage {}

    /**
     * Tells a replica that the sender no longer has the entries through {@code baseIndex} in its Raft log.
     *
     * @param urgent whether nothing commits until a follower has installed a snapshot
     */
    record SnapshotRequired(int shard, long term, long baseIndex, long baseTerm, boolean urgent)
            implements RaftMessage {}

    /** Tells a recovering replica that its Rejoin entry committed without it and is on its disk. */
    record RejoinGranted(int shard, long term, long bootId) implements RaftMessage {}

    /** Asks for a replica's term, log end and membership. The reply echoes {@code nonce}. */
    record Probe(int shard, long term, long nonce) implements RaftMessage {}

    /**
     * Answers a {@link Probe}.
     *
     * @param observedDiskPosition as in {@link PeerMessage.Heartbeat}
     * @param majorityComplete whether the sender leads, and a majority of its committed voters holds every record and key
     * @param committedMembership the sender's membership at {@code commitIndex}
     */
    record ProbeReply(
            int shard,
            long term,
            long nonce,
            long lastIndex,
            long lastTerm,
            long commitIndex,
            long observedDiskPosition,
            boolean leaderKnown,
            boolean majorityComplete,
            Membership committedMembership,
            SenderState senderState)
            implements RaftMessage {
        /** Returns whether the sender answered from its WAL, without moving to the term of the probe. */
        public boolean isSenderLoading() {
            return senderState == SenderState.LOADING;
        }
    }

    /** How far the replica that sends a {@link ProbeReply} has come since its node started. */
    enum SenderState {
        LOADING,
        RECOVERING,
        RECOVERED
    }

    /**
     * Requests the entries after {@code previousIndex} of the log that ends at {@code lastIndex} and {@code lastTerm}, in
     * up to {@code chunkCount} consecutive answers.
     *
     * @param nonce identifies the answers, and selects their connection; see {@link #createNonce}
     */
    record LogFetch(int shard, long term, long nonce, long previousIndex, long lastIndex, long lastTerm, int chunkCount)
            implements RaftMessage {
        /** The {@code previousIndex} of a probe for a late chunk. Its empty answer follows the chunk on their connection, and so reveals a loss. */
        public static final long PROBE = -1;

        private static final long TRAFFIC_CLASS_MASK = 3;
        private static final List<TrafficClass> ANSWER_CLASSES =
                List.of(TrafficClass.BULK, TrafficClass.REPLICATION, TrafficClass.CONTROL);

        /** Returns {@code randomBits} with the traffic class of the answers in its lowest two bits. */
        public static long createNonce(long randomBits, TrafficClass answerClass) {
            return (randomBits & ~TRAFFIC_CLASS_MASK) | ANSWER_CLASSES.indexOf(answerClass);
        }

        /** Returns the traffic class of each {@link LogChunk} with {@code nonce}. */
        public static TrafficClass getAnswerClass(long nonce) {
            return ANSWER_CLASSES.get((int) (nonce & TRAFFIC_CLASS_MASK) % ANSWER_CLASSES.size());
        }
    }

    /**
     * Answers a {@link LogFetch}. No entries and no {@code snapshotRequired} mean that the donor's log changed.
     * Both together mean that the donor cannot write the snapshot, and that the entries are committed.
     *
     * @param continued whether another chunk follows for the same fetch
     */
    record LogChunk(
            int shard,
            long term,
            long nonce,
            long previousIndex,
            long previousTerm,
            int previousChecksum,
            boolean snapshotRequired,
            boolean continued,
            List<LogEntry> entries)
            implements RaftMessage {}
}
