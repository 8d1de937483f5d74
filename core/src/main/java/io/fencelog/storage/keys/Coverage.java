package io.fencelog.storage.keys;

/** Which filters of a replica hold the keys of a run. */
enum Coverage {
    /** Every lookup must search the run. */
    NONE(0),
    MEMORY(1),
    DISK(2),
    /** Each key is in at least one of the two, because the run was merged from runs of both. */
    MEMORY_OR_DISK(3);

    private static final Coverage[] BY_CODE = values();

    /** The stored form: one bit for each filter. */
    final int code;

    Coverage(int code) {
        this.code = code;
    }

    static Coverage ofCode(int code) {
        return BY_CODE[code];
    }

    boolean usesMemory() {
        return (code & MEMORY.code) != 0;
    }

    boolean usesDisk() {
        return (code & DISK.code) != 0;
    }

    /** Returns the coverage of a run with the keys of both. */
    Coverage combineWith(Coverage other) {
        return this == NONE || other == NONE ? NONE : ofCode(code | other.code);
    }
}
