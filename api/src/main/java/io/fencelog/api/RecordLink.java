package io.fencelog.api;

/**
 * Makes a record part of a chain, such as the entries of one account. A state machine that keeps each chain's last offset lets a
 * reader find the chain's newest records without an index; see {@link RecordView#addLink}.
 *
 * @param chainId not negative, or {@link #PRIMARY}. It need only differ among the chains of one record
 * @param previousOffset that of the chain's previous link, which may be in the same record; or {@link #NONE} or {@link #UNKNOWN}
 * @param value the state machine's own, such as a balance
 */
public record RecordLink(long chainId, long previousOffset, long value) {
    /** The {@code chainId} that takes no space. A reader follows it if the record has no link with the ID of its chain. */
    public static final long PRIMARY = -1;

    /** The {@code previousOffset} of a chain's first link. */
    public static final long NONE = -1;

    /** The {@code previousOffset} of the first link of a chain whose earlier records have none. */
    public static final long UNKNOWN = -2;

    public static final int MAX_COUNT_PER_RECORD = 32;
}
