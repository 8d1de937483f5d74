package io.fencelog.replica.fork;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyCursor;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.history.HistoryScan;
import io.fencelog.replica.history.LoggedKeys;
import io.fencelog.replica.state.TermComparison;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica with lost history supply what precedes that history, since its leader may lack it. The leader's committed terms
 * show where the logs part if it does not store those entries. The replica then delays its reset until the leader has fetched the keys.
 */
public final class PrefixDonor {
    private final ReplicaCore replica;
    private final Function<KeyCursor, Set<Integer>> keyHolderFinder;
    private final ReplicaContext context;
    private @Nullable Conflict conflict;
    private long nonce;
    private @Nullable Chunk answer;
    private @Nullable SharedPrefix prefix;

    private record Conflict(int peerId, long peerTerm, long appliedIndex) {}

    public PrefixDonor(ReplicaCore replica, Function<KeyCursor, Set<Integer>> keyHolderFinder, ReplicaContext context) {
        this.keyHolderFinder = keyHolderFinder;
        this.replica = replica;
        this.context = context;
    }

    /**
     * Answers a {@link ChunkRequest.FetchTerms}. Equal terms are weaker evidence than equal digests, so a leader that needs
     * nothing sends none.
     */
    public Chunk describeTerms(int receiverId) {
        if (!replica.isServing()) {
            return Chunk.UNAVAILABLE;
        }
        long gapCount = replica.getKeyIndex().getGaps().stream()
                .filter(gap -> keyHolderFinder.apply(gap).contains(receiverId))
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

    /** Answers a {@link ChunkRequest.CountKeys}. */
    public void countKeys(ChunkRequest.CountKeys request, Consumer<Chunk> callback) {
        long term = replica.getTerm();
        if (replica.isServing() && Generation.of(term) == request.generation()) {
            new KeyCounter(keyCount -> callback.accept(Chunk.of(term, keyCount, null, new byte[0])))
                    .readEntries(request.endIndex());
        } else {
            callback.accept(Chunk.UNAVAILABLE);
        }
    }

    /** Each call renews the answer. */
    void fetchTerms(int peerId, long peerTerm) {
        Conflict current = new Conflict(peerId, peerTerm, replica.getAppliedIndex());
        if (!current.equals(conflict)) {
            conflict = current;
            nonce = RaftMessage.LogFetch.createNonce(context.raft().random().nextLong(), TrafficClass.BULK);
            answer = null;
            prefix = null;
        }
        sendRequest(new ChunkRequest.FetchTerms(getConflictGeneration()));
    }

    public void onReply(CatchUpMessage.ChunkReply reply) {
        if (reply.nonce() != nonce || reply.chunk().term() == Chunk.UNAVAILABLE.term()) {
            return;
        }
        if (reply.request() instanceof ChunkRequest.FetchTerms) {
            answer = reply.chunk();
        } else if (reply.request() instanceof ChunkRequest.CountKeys request
                && prefix != null
                && prefix.endIndex == request.endIndex()) {
            prefix.setKeyCount(reply.chunk().index());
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

    /** Returns whether the leader needs no key that this replica settled before its lost entries. If not, offers those keys. */
    boolean tryFinishDonation(LogComparison search) {
        if (Objects.requireNonNull(answer).index() == 0 || replica.hasDisputedResults()) {
            return true;
        }
        long firstLostIndex = search.isPrefixShared() ? search.getFirstConflictIndex() : findTermMatchIndex() + 1;
        if (prefix == null || prefix.endIndex != firstLostIndex) {
            prefix = new SharedPrefix(firstLostIndex);
            if (search.isPrefixShared()) {
                new KeyCounter(prefix::setKeyCount).readEntries(firstLostIndex);
            } else if (firstLostIndex == 1
                    || firstLostIndex > search.getFirstConflictIndex()
                    // A trimmed lost entry may have abandoned them; see KeyCounter.subtractKeys.
                    || replica.getKeyIndex().hasAbandonedKeys()) {
                prefix.setKeyCount(0);
            }
        }
        if (!prefix.isCounted && !search.isPrefixShared()) {
            // This replica has trimmed some of its lost entries, so only the leader can count.
            sendRequest(new ChunkRequest.CountKeys(getConflictGeneration(), firstLostIndex));
        }
        return prefix.isCounted && prefix.keyCount == 0;
    }

    /** Returns how many of this replica's first keys are known to be those of {@code generation}. */
    public long getSharedKeyCount(long generation) {
        return prefix != null && getConflictGeneration() == generation ? prefix.keyCount : 0;
    }

    private long getConflictGeneration() {
        return Generation.of(Objects.requireNonNull(conflict).peerTerm());
    }

    private void sendRequest(ChunkRequest request) {
        context.network()
                .send(
                        Objects.requireNonNull(conflict).peerId(),
                        TrafficClass.BULK,
                        new CatchUpMessage.ChunkFetch(
                                replica.getShard(), nonce, context.tuning().chunkBytes(), request));
    }

    /** The entries before {@code endIndex}, which both logs have. */
    private static final class SharedPrefix {
        final long endIndex;
        long keyCount;
        boolean isCounted;

        SharedPrefix(long endIndex) {
            this.endIndex = endIndex;
        }

        void setKeyCount(long count) {
            keyCount = count;
            isCounted = true;
        }
    }

    /** Subtracts the keys of the last entries from the state's count. Expired ones make the result a lower bound. */
    private final class KeyCounter {
        final LongConsumer callback;
        final long lastIndex = replica.getAppliedIndex();
        long keyCount = replica.getState().getKeys().getCount();

        KeyCounter(LongConsumer callback) {
            this.callback = callback;
        }

        void readEntries(long fromIndex) {
            if (keyCount <= 0 || fromIndex > lastIndex) {
                callback.accept(Math.max(0, keyCount));
                return;
            }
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
                        if (replica.getHaltReason() == null) {
                            readEntries(nextIndex);
                        }
                    });
        }

        private void subtractKeys(AppliedEntry applied) {
            LoggedKeys.visitVerdicts(applied, replica.getState(), (id, verdict) -> keyCount--);
            for (CommandCursor commands = new CommandCursor(applied.entry()); commands.next(); ) {
                if (CommandType.findById(commands.getType()) == CommandType.ABANDON_KEYS) {
                    // The empty runs would hide a loss that the surviving log has not recorded.
                    keyCount = 0;
                }
            }
        }
    }
}
