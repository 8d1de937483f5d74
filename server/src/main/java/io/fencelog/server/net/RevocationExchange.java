package io.fencelog.server.net;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.transport.RevocationSet;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * Shares revocations over one peer connection. The newest ones precede every other message. The receiver fetches the
 * earlier ones, one message at a time, until its set has the sender's digest.
 */
final class RevocationExchange {
    private static final int MAX_ENTRIES_PER_MESSAGE = 256;

    private final RevocationSet revocations;
    private final Connection connection;
    private final List<String> receivedEntries = new ArrayList<>();
    private RevocationSet.Version announced = RevocationSet.Version.EMPTY;

    /** Includes every entry of {@code announced} that was not sent. */
    private RevocationSet.Version unsent = RevocationSet.Version.EMPTY;

    private boolean peerHasMore;
    private long peerDigest;
    private boolean fetchPending;

    RevocationExchange(RevocationSet revocations, Connection connection) {
        this.revocations = revocations;
        this.connection = connection;
    }

    void sendNewEntries() {
        RevocationSet.Version current = revocations.getVersion();
        int previousCount = announced.getCount();
        if (current.getCount() > previousCount) {
            announced = current;
            sendEntries(current, previousCount);
        }
    }

    void answerFetch() {
        RevocationSet.Version newest = unsent;
        unsent = RevocationSet.Version.EMPTY;
        sendEntries(newest, 0);
    }

    /** The sender may be a copy of the cluster, so entries that were not fetched wait for {@link #applyReceivedEntries}. */
    void receiveEntries(PeerMessage.Revocations message) {
        message.lines().lines().forEach(receivedEntries::add);
        peerHasMore = message.unsentCount() > 0;
        peerDigest = message.digest();
        if (fetchPending) {
            fetchPending = false;
            applyReceivedEntries();
            fetchMissingEntries();
        }
    }

    void applyReceivedEntries() {
        if (receivedEntries.isEmpty()) {
            return;
        }
        try {
            revocations.addEntries(receivedEntries);
            peerHasMore &= peerDigest != revocations.getVersion().getDigest();
        } catch (IllegalArgumentException e) {
            connection.close(String.valueOf(e.getMessage()));
        }
        receivedEntries.clear();
    }

    void fetchMissingEntries() {
        if (peerHasMore && !fetchPending && isConnected()) {
            fetchPending = true;
            connection.write(new PeerMessage.RevocationFetch());
        }
    }

    boolean isConnected() {
        return connection.getChannel().isOpen();
    }

    /** Returns whether this node refuses every certificate that the peer refused when it sent its last message. */
    boolean isComplete() {
        return !peerHasMore && receivedEntries.isEmpty() && isConnected();
    }

    /** Sends the last entries of {@code newest}, but none of its first {@code skippedCount}. */
    private void sendEntries(RevocationSet.Version newest, int skippedCount) {
        StringJoiner lines = new StringJoiner("\n");
        int remainingCount = Math.max(skippedCount, newest.getCount() - MAX_ENTRIES_PER_MESSAGE);
        RevocationSet.Version version = newest;
        for (; version.getCount() > remainingCount; version = version.getPrevious()) {
            lines.add(version.getLastEntry());
        }
        if (remainingCount > skippedCount) {
            unsent = version;
        }
        connection.write(new PeerMessage.Revocations(announced.getDigest(), unsent.getCount(), lines.toString()));
    }
}
