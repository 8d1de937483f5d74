package io.fencelog.replica.confirm;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The queries of one {@link RaftMessage.QueryCheck}, with the leader's answers and the votes so far. */
final class HeldCheck {
    private static final int OBJECT_BYTES = 512;

    final List<HeldQuery> queries;
    final long startMillis;
    final long startNanos;

    /** The voters that have got {@link #check} with its current index. */
    final IntArrayList askedIds = new IntArrayList();

    /** The voters that have got it with any index. */
    final IntArrayList recipientIds = new IntArrayList();

    RaftMessage.QueryCheck check;
    long sentMillis;

    /** Whether a differing vote has had the check repeated at once. Further repetitions wait for their interval. */
    boolean hasDissent;

    final List<Vote> votes = new ArrayList<>();

    /** A query that the leader has answered from its state at {@code index}. It counts either in the node's budget, or in its shard's window. */
    @SuppressWarnings("ArrayRecordComponent")
    record HeldQuery(byte[] query, long index, Reply answer, boolean isInNodeBudget, Consumer<Reply> callback) {
        long countBytes() {
            return (long) OBJECT_BYTES
                    + query.length
                    + (answer instanceof Reply.Value value ? value.bytes().length : 0);
        }
    }

    /** {@code values} has an answer for each query, or is empty if the voter has sent only their hash. */
    record Vote(int nodeId, long index, long answerHash, List<byte[]> values) {}

    HeldCheck(RaftMessage.QueryCheck check, List<HeldQuery> queries, TimeSource time) {
        this.check = check;
        this.queries = queries;
        startMillis = time.getMonotonicMillis();
        startNanos = time.getMonotonicNanos();
    }

    /** Returns the index of the state from which the leader has its answers. */
    long getAnswerIndex() {
        return queries.get(0).index();
    }

    /** Returns the vote of {@code nodeId} from its state at {@code index}, or null. */
    @Nullable
    Vote findVote(int nodeId, long index) {
        for (Vote vote : votes) {
            if (vote.nodeId() == nodeId && vote.index() == index) {
                return vote;
            }
        }
        return null;
    }

    boolean hasVote(int nodeId, long answerHash) {
        for (Vote vote : votes) {
            if (vote.nodeId() == nodeId && vote.answerHash() == answerHash) {
                return true;
            }
        }
        return false;
    }

    boolean hasAnyVote(int nodeId) {
        for (Vote vote : votes) {
            if (vote.nodeId() == nodeId) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code nodeId} has voted from its state at the index of {@link #check}. */
    boolean hasCurrentVote(int nodeId) {
        return findVote(nodeId, check.index()) != null;
    }
}
