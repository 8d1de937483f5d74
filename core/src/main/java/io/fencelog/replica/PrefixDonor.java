package io.fencelog.replica;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.state.TermComparison;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica with lost history supply what precedes that history, since its leader may lack it. The leader's committed terms
 * show where the logs part if it does not store those entries. The replica then delays its reset until the leader has fetched the keys.
 */
final class PrefixDonor {
    private final Replica replica;
    private final ReplicaContext context;
    private @Nullable Conflict conflict;
    private long nonce;
    private @Nullable Chunk answer;
    private @Nullable KeyCounter counter;

    private record Conflict(int peerId, long peerTerm, long appliedIndex) {}

    PrefixDonor(Replica replica, ReplicaContext context) {
        this.replica = replica;
        this.context = context;
    }

    /**
     * Answers a {@link ChunkRequest.FetchTerms}. Equal terms are weaker evidence than equal digests, so a leader that needs
     * nothing sends none.
     */
    Chunk describeTerms(int receiverId) {
        if (!replica.isServing()) {
            return Chunk.UNAVAILABLE;
        }
        long gapCount = replica.getKeyIndex().getGaps().stream()
                .filter(gap -> replica.getCatchUp().findPossibleKeyHolders(gap).contains(receiverId))
                .count();
        boolean isComplete = replica.isHistoryComplete() && !replica.getStore().hasAbandonedData();
        return Chunk.of(
                replica.getTerm(),
                gapCount,
                null,
                isComplete
                        ? new byte[0]
                        : TermComparison.encodeTerms(replica.getState().getTerms()));
    }

    /** Each call renews the answer. */
    void fetchTerms(int peerId, long peerTerm) {
        Conflict current = new Conflict(peerId, peerTerm, replica.getAppliedIndex());
        if (!current.equals(conflict)) {
            conflict = current;
            nonce = context.raft().random().nextLong();
            answer = null;
            counter = null;
        }
        context.network()
                .send(
                        peerId,
                        TrafficClass.BULK,
                        new CatchUpMessage.ChunkFetch(
                                replica.getShard(),
                                nonce,
                                context.tuning().chunkBytes(),
                                new ChunkRequest.FetchTerms(Generation.of(peerTerm))));
    }

    void onReply(CatchUpMessage.ChunkReply reply) {
        if (reply.request() instanceof ChunkRequest.FetchTerms
                && reply.nonce() == nonce
                && reply.chunk().term() != Chunk.UNAVAILABLE.term()) {
            answer = reply.chunk();
        }
    }

    boolean hasAnswer() {
        return answer != null;
    }

    /** See {@link TermComparison#findMatchIndex}. */
    long findTermMatchIndex() {
        return answer == null || answer.isEmpty()
                ? 0
                : TermComparison.findMatchIndex(replica.getState().getTerms(), answer.bytes());
    }

    /** Returns whether the leader needs no key that this replica settled before {@code firstLostIndex}. If not, offers those keys. */
    boolean tryFinishDonation(long firstLostIndex) {
        if (Objects.requireNonNull(answer).index() == 0 || replica.hasDisputedResults()) {
            return true;
        }
        if (counter == null || counter.firstLostIndex != firstLostIndex) {
            counter = new KeyCounter(firstLostIndex);
            counter.readEntries(firstLostIndex);
        }
        return counter.isFinished && counter.keyCount <= 0;
    }

    /** Returns how many of this replica's first keys are known to be those of {@code generation}. */
    long getSharedKeyCount(long generation) {
        return counter != null
                        && counter.isFinished
                        && Generation.of(Objects.requireNonNull(conflict).peerTerm()) == generation
                ? Math.max(0, counter.keyCount)
                : 0;
    }

    /** Subtracts the keys of the lost entries from the state's count. Expired ones make the result a lower bound. */
    private final class KeyCounter {
        final long firstLostIndex;
        final long lastIndex = replica.getAppliedIndex();
        long keyCount = replica.getState().getKeys().getCount();
        boolean isFinished;

        KeyCounter(long firstLostIndex) {
            this.firstLostIndex = firstLostIndex;
        }

        void readEntries(long fromIndex) {
            replica.getStore()
                    .exportHistory(fromIndex, lastIndex, 0, context.tuning().chunkBytes(), exported -> {
                        List<AppliedEntry> entries =
                                HistoryScan.decodeEntries(replica.getShard(), exported.chunk(), fromIndex);
                        long nextIndex = fromIndex + entries.size();
                        entries.forEach(this::subtractKeys);
                        if (entries.isEmpty()
                                || entries.get(entries.size() - 1).entry().index() != nextIndex - 1) {
                            // An entry that is not stored may have settled any number of keys.
                            keyCount = 0;
                        }
                        isFinished = keyCount <= 0 || nextIndex > lastIndex;
                        if (!isFinished && replica.getHaltReason() == null) {
                            readEntries(nextIndex);
                        }
                    });
        }

        private void subtractKeys(AppliedEntry applied) {
            LoggedKeys.visitVerdicts(applied, (id, verdict) -> keyCount--);
            for (CommandCursor commands = new CommandCursor(applied.entry()); commands.next(); ) {
                if (CommandType.findById(commands.getType()) == CommandType.ABANDON_KEYS) {
                    // The empty runs would hide a loss that the surviving log has not recorded.
                    keyCount = 0;
                }
            }
        }
    }
}
