package io.fencelog.server.net;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.transport.RevocationSet;
import java.util.List;

/**
 * Shares revocations over one peer connection. They precede every other message, so a node that learns anything from a
 * peer, such as the cluster's instance ID, already refuses every certificate that this peer refuses.
 */
final class RevocationExchange {
    private static final int MAX_ENTRIES_PER_MESSAGE = 256;

    private final RevocationSet revocations;
    private final Connection connection;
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

    void receiveEntries(PeerMessage.Revocations message) {
        try {
            revocations.addEntries(message.lines().lines().toList());
        } catch (IllegalArgumentException e) {
            connection.close(String.valueOf(e.getMessage()));
        }
    }
}
