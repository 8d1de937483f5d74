package io.fencelog.raft.model;

/** A log is a string with one digit per entry, which is that entry's term. */
final class ModelLog {
    private ModelLog() {}

    static int getLastTerm(String log) {
        return log.isEmpty() ? 0 : log.charAt(log.length() - 1) - '0';
    }

    /** Returns whether {@code log} is more up to date than {@code other} (Raft section 5.4.1). */
    static boolean isAhead(String log, String other) {
        return getLastTerm(log) == getLastTerm(other)
                ? log.length() > other.length()
                : getLastTerm(log) > getLastTerm(other);
    }

    static String selectLatest(String first, String second) {
        return isAhead(second, first) ? second : first;
    }
}
