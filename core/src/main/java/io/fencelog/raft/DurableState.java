package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayDeque;
import java.util.Queue;

/** A replica's {@link HardState}, and the outgoing messages that wait for its fsync. */
final class DurableState {
    /** Bounds the queue while the disk hangs. Peers tolerate the loss of any message. */
    private static final int MAX_DEFERRED_MESSAGES = 256;

    private final RaftStore store;
    private final Peers peers;
    private final Queue<DeferredMessage> deferredMessages = new ArrayDeque<>();
    private HardState hardState;
    /** Invariant: no message leaves before this write is durable, so no peer sees a term or vote that a crash undoes. */
    private long requiredWriteId;

    private long durableWriteId;

    private record DeferredMessage(int nodeId, RaftMessage message, long writeId) {}

    DurableState(RaftStore store, Peers peers, HardState stored) {
        this.store = store;
        this.peers = peers;
        hardState = stored;
    }

    HardState getHardState() {
        return hardState;
    }

    long getTerm() {
        return hardState.term();
    }

    int getVotedFor() {
        return hardState.votedFor();
    }

    DiskTrust getTrust() {
        return hardState.trust();
    }

    void saveVote(long term, int votedFor) {
        saveHardState(hardState.withVote(term, votedFor));
    }

    void saveTrust(DiskTrust trust) {
        saveHardState(hardState.withTrust(trust));
    }

    /** Precedes the write of a peer's {@code entry}, so that no crash keeps a late entry without its mark. */
    void markIfLate(LogEntry entry, RaftLog log) {
        if (entry.term() < getTerm()
                && !log.contains(entry)
                && entry.index() < hardState.findFirstLateIndex(entry.term())) {
            saveHardState(hardState.withLateSuffix(
                    new HardState.LateSuffix(entry.term(), entry.index()), log.getTerm(log.getCommitIndex())));
        }
    }

    /** Defers all later messages until {@code writeId} is durable. */
    void requireWrite(long writeId) {
        requiredWriteId = writeId;
    }

    boolean isAwaitingFsync() {
        return requiredWriteId > durableWriteId;
    }

    void sendWhenDurable(int nodeId, RaftMessage message) {
        if (isAwaitingFsync()) {
            deferredMessages.add(new DeferredMessage(nodeId, message, requiredWriteId));
            if (deferredMessages.size() > MAX_DEFERRED_MESSAGES) {
                deferredMessages.remove();
            }
        } else {
            peers.send(nodeId, message);
        }
    }

    /** Sends the messages that waited for writes through {@code writeId}. */
    void markDurable(long writeId) {
        durableWriteId = writeId;
        while (!deferredMessages.isEmpty() && deferredMessages.element().writeId() <= writeId) {
            DeferredMessage deferred = deferredMessages.remove();
            peers.send(deferred.nodeId(), deferred.message());
        }
    }

    private void saveHardState(HardState next) {
        hardState = next;
        requireWrite(store.saveHardState(next));
    }
}
