package io.fencelog.replica.state;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The number of client IDs per identity on their home shard. It derives from the grants, so no snapshot or hash has it. */
public final class ClientIdCounts {
    /** The text before the first dot, or else the leading letters unless all of them are hexadecimal digits. */
    private static final Pattern IDENTITY = Pattern.compile("[^.]*+(?=\\.)|(?i:[a-f]*+[g-z][a-z]*+)");

    /** Matches in a UUID, a ULID, a hexadecimal token, a timestamp and a plain number. */
    private static final Pattern GENERATED_TOKEN = Pattern.compile("\\p{XDigit}{8}|[0-7]\\p{Alnum}{25}|^\\d+$");

    /** A row of {@link SessionTable} without its client ID. */
    private static final int SESSION_ROW_BYTES = 20;

    private final RowTable countsByIdentity = new RowTable(1);
    private final RowKey key = new RowKey();

    private long sessionBytesPerShard;

    private long reservedBytesPerShard;
    private long unnamedCount;
    private long dotlessCount;

    ClientIdCounts() {}

    /**
     * Returns whose quota {@code clientId} counts against. Under TLS an identity owns its name followed by a dot. Without
     * TLS any ID is allowed, so {@code payment-17} counts for {@code payment}, and numbers and UUIDs for the empty name.
     */
    public static String getIdentity(String clientId) {
        Matcher matcher = IDENTITY.matcher(clientId);
        return matcher.lookingAt() ? matcher.group() : "";
    }

    public long getCount(String identity) {
        long row = countsByIdentity.findRow(key.setName(identity));
        return row == RowTable.NONE ? 0 : countsByIdentity.get(row);
    }

    /** Returns whether {@code clientId} has no dot, or a generated token before it, so that its identity may name no application. */
    public static boolean isUnnamed(String clientId) {
        int dotIndex = clientId.indexOf('.');
        return dotIndex < 0
                || GENERATED_TOKEN.matcher(clientId).region(0, dotIndex).find();
    }

    /** Returns the number of client IDs for which {@link #isUnnamed} holds. */
    public long getUnnamedCount() {
        return unnamedCount;
    }

    public long getDotlessCount() {
        return dotlessCount;
    }

    /** Returns the heap that one shard needs for a session of each of these client IDs. */
    public long getSessionBytesPerShard() {
        return sessionBytesPerShard;
    }

    /** Returns the part of {@link #getSessionBytesPerShard} for the client IDs that were granted with room for all their sessions. */
    public long getReservedBytesPerShard() {
        return reservedBytesPerShard;
    }

    void addClientId(String clientId, boolean reservesSessions) {
        reservedBytesPerShard += reservesSessions ? SESSION_ROW_BYTES + clientId.length() : 0;
        unnamedCount += isUnnamed(clientId) ? 1 : 0;
        dotlessCount += clientId.contains(".") ? 0 : 1;
        sessionBytesPerShard += SESSION_ROW_BYTES + clientId.length();
        long row = countsByIdentity.findRow(key.setName(getIdentity(clientId)));
        if (row == RowTable.NONE) {
            row = countsByIdentity.addRow(key);
        }
        countsByIdentity.set(row, countsByIdentity.get(row) + 1);
    }

    long getHeapBytes() {
        return countsByIdentity.getHeapBytes();
    }
}
