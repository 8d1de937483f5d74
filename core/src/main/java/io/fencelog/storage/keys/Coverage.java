package io.fencelog.storage.keys;

/**
 * Which filters of a replica hold the keys of a run. With both, each key is in at least one, because the run was merged from runs of both.
 *
 * @param tagMask one bit for each {@linkplain FilterPage tag} under which the disk filter may hold a key of the run
 */
record Coverage(boolean usesMemory, boolean usesDisk, int tagMask) {
    /** Every lookup must search the run. */
    static final Coverage NONE = new Coverage(false, false, 0);

    static final Coverage MEMORY = new Coverage(true, false, 0);

    static Coverage ofTags(int tagMask) {
        return new Coverage(false, true, tagMask);
    }

    /** Reverses {@link #encode}. */
    static Coverage decode(long code) {
        return new Coverage((code & 1) != 0, (code & 2) != 0, (int) (code >>> Integer.SIZE));
    }

    long encode() {
        return ((long) tagMask << Integer.SIZE) | (usesDisk ? 2 : 0) | (usesMemory ? 1 : 0);
    }

    boolean isNone() {
        return !usesMemory && !usesDisk;
    }

    boolean isDiskOnly() {
        return usesDisk && !usesMemory;
    }

    /** Returns the coverage of a run with the keys of both. */
    Coverage combineWith(Coverage other) {
        return isNone() || other.isNone() ? NONE : decode(encode() | other.encode());
    }
}
