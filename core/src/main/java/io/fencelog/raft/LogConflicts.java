package io.fencelog.raft;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The peers whose logs differ from this replica's committed entries. It neither copies from them nor votes for them. A
 * finding expires when the peer's last term or this replica's commit index changes.
 */
public final class LogConflicts {
    private final RaftLog log;
    private final SortedMap<Integer, Conflict> conflictsByPeer = new TreeMap<>();

    private record Conflict(long peerLastTerm, long commitIndex) {}

    LogConflicts(RaftLog log) {
        this.log = log;
    }

    public void add(int peerId, long peerLastTerm) {
        conflictsByPeer.put(peerId, new Conflict(peerLastTerm, log.getCommitIndex()));
    }

    public void remove(int peerId) {
        conflictsByPeer.remove(peerId);
    }

    /** A conflicting peer that has since followed another conflicting one ends with that one's term, and still conflicts. */
    public boolean contains(int peerId, long peerLastTerm) {
        return !conflictsByPeer.isEmpty()
                && conflictsByPeer.containsKey(peerId)
                && conflictsByPeer.containsValue(new Conflict(peerLastTerm, log.getCommitIndex()));
    }

    public List<Integer> getPeerIds() {
        conflictsByPeer.values().removeIf(conflict -> conflict.commitIndex() != log.getCommitIndex());
        return List.copyOf(conflictsByPeer.keySet());
    }
}
