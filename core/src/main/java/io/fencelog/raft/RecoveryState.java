package io.fencelog.raft;

import java.util.Set;

/** The states of a {@link Recovery}, and the transitions between them. */
enum RecoveryState {
    /** There is no leader. The replica collects its peers' terms. An untrusted one can only wait here for a leader. */
    PROBING,
    /** The replica accepts a leader's entries, and asks it for a Rejoin. A recovery from peers may still start or end. */
    REJOINING,
    /** The replica has skipped a term, and collects the log ends that its peers have after they moved to it. */
    FENCING,
    /** Those answers suffice. The replica copies entries until no answer is ahead of its log. */
    COPYING,
    /** The replica votes, and counts toward a majority, until it learns of a later generation. */
    RECOVERED;

    Set<RecoveryState> getSuccessors() {
        return switch (this) {
            case PROBING -> Set.of(REJOINING, FENCING);
            case REJOINING -> Set.of(PROBING, FENCING, RECOVERED);
            case FENCING -> Set.of(REJOINING, PROBING, COPYING);
            case COPYING -> Set.of(REJOINING, PROBING, FENCING, RECOVERED);
            case RECOVERED -> Set.of(PROBING);
        };
    }
}
