package io.fencelog.server.net;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.transport.RevocationSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Shares revocations over one peer connection. They precede every other message, so a node that learns anything from a
 * peer, such as the cluster's instance ID, already refuses every certificate that this peer refuses.
 */
final class RevocationExchange {
    private static final int MAX_ENTRIES_PER_MESSAGE = 256;

    private final RevocationSet revocations;
    private final Connection connection;
    private final List<String> receivedEntries = new ArrayList<>();
    private int sentCount;

    RevocationExchange(RevocationSet revocations, Connection connection) {
        this.revocations = revocations;
        this.connection = connection;
    }

    void sendNewEntries() {
        List<String> entries = revocations.getEntries();
        while (sentCount < entries.size()) {
            int endIndex = Math.min(entries.size(), sentCount + MAX_ENTRIES_PER_MESSAGE);
            connection.write(new PeerMessage.Revocations(String.join("\n", entries.subList(sentCount, endIndex))));
            sentCount = endIndex;
        }
    }

    /** The sender may be a copy of the cluster, so the entries wait for {@link #applyReceivedEntries}. */
    void receiveEntries(PeerMessage.Revocations message) {
        message.lines().lines().forEach(receivedEntries::add);
    }

    void applyReceivedEntries() {
        if (receivedEntries.isEmpty()) {
            return;
        }
        try {
            revocations.addEntries(receivedEntries);
        } catch (IllegalArgumentException e) {
            connection.close(String.valueOf(e.getMessage()));
        }
        receivedEntries.clear();
    }
}
