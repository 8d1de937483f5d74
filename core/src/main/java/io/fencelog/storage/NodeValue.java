package io.fencelog.storage;

/**
 * The values that a node stores outside its replicas. Keys are persistent, so none may be reused: directories of release 0.4.0 also
 * hold key 41, which nothing reads.
 */
public enum NodeValue {
    METADATA(1),
    DISK_POSITIONS(2),
    COMMIT_MARKS(10),
    STARTED_EMPTY(13),
    UNVERIFIED_FOUNDERS(57),
    CHECKED_INDEXES(24),
    /** Written only to test that the disk responds. */
    DISK_PROBE(30),
    OUTVOTED_SHARDS(42),
    UNCONFIRMED_COPIES(43),
    REPLAY_MISMATCHES(73),
    TIED_SHARDS(72);

    private final int key;

    NodeValue(int key) {
        this.key = key;
    }

    int getKey() {
        return key;
    }
}
