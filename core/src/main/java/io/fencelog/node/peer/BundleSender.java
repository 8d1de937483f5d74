package io.fencelog.node.peer;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Joins the rows of all shards into one bundle per peer and loop iteration, and the replies into another. Peers that are
 * up to date in the same shards get the same bundle, which the transport encodes once.
 */
final class BundleSender {
    private final PeerNetwork network;
    private final int maxBundleBytes;
    private final Int2ObjectHashMap<Destination> destinations = new Int2ObjectHashMap<>();
    private final List<Destination> openDestinations = new ArrayList<>();
    private PeerMessage.Bundle lastBundle = new PeerMessage.Bundle(List.of());

    private static final class Destination {
        final int nodeId;
        final List<RaftMessage.Row> appends = new ArrayList<>();
        final List<RaftMessage.Row> replies = new ArrayList<>();
        long entryBytes;
        long queryBytes;
        boolean isOpen;

        Destination(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    /** A bundle is sent early once its entries or queries reach {@code maxBundleBytes}, so that they count toward congestion. */
    BundleSender(PeerNetwork network, int maxBundleBytes) {
        this.network = network;
        this.maxBundleBytes = maxBundleBytes;
    }

    void addRow(int nodeId, RaftMessage.Row row) {
        Destination destination = destinations.computeIfAbsent(nodeId, Destination::new);
        if (!destination.isOpen) {
            destination.isOpen = true;
            openDestinations.add(destination);
        }
        if (row instanceof RaftMessage.AppendEntries append) {
            destination.appends.add(append);
            for (LogEntry entry : append.entries()) {
                destination.entryBytes += entry.length();
            }
            if (destination.entryBytes >= maxBundleBytes) {
                sendAppends(destination);
            }
        } else {
            destination.replies.add(row);
            if (row instanceof RaftMessage.QueryCheck check) {
                destination.queryBytes += check.countQueryBytes();
            } else if (row instanceof RaftMessage.QueryReport report) {
                destination.queryBytes += report.answer().length;
            }
            if (destination.queryBytes >= maxBundleBytes) {
                sendReplies(destination);
            }
        }
    }

    void sendBundles() {
        for (Destination destination : openDestinations) {
            destination.isOpen = false;
            if (!destination.replies.isEmpty()) {
                sendReplies(destination);
            }
            if (!destination.appends.isEmpty()) {
                sendAppends(destination);
            }
        }
        openDestinations.clear();
    }

    /** Slices are equal if they name the same range of the same array, so the comparison reads no entry's data. */
    private void sendAppends(Destination destination) {
        if (!destination.appends.equals(lastBundle.rows())) {
            lastBundle = new PeerMessage.Bundle(new ArrayList<>(destination.appends));
        }
        send(destination, lastBundle);
        destination.appends.clear();
        destination.entryBytes = 0;
    }

    private void sendReplies(Destination destination) {
        send(destination, new PeerMessage.Bundle(new ArrayList<>(destination.replies)));
        destination.replies.clear();
        destination.queryBytes = 0;
    }

    private void send(Destination destination, PeerMessage.Bundle bundle) {
        network.send(destination.nodeId, TrafficClass.REPLICATION, bundle);
    }
}
