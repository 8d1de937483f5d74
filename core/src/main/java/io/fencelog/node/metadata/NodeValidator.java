package io.fencelog.node.metadata;

import io.fencelog.api.Limits;
import io.fencelog.protocol.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Checks the ID and the addresses of a node before it enters the metadata. */
final class NodeValidator {
    private static final int MAX_NAME_LENGTH = 253;

    private NodeValidator() {}

    /** Throws {@link IllegalArgumentException} if {@code node} is invalid or shares an ID or address with another. */
    static void checkNode(NodeInfo node, Collection<NodeInfo> otherNodes) {
        Limits.checkRange("nodeId", node.id(), 1, Integer.MAX_VALUE);
        checkText("host", node.host(), 1);
        checkText("zone", node.zone(), 0);
        checkText("machine", node.machine(), 0);
        Limits.checkPort("clientPort", node.clientPort());
        Limits.checkPort("httpPort", node.httpPort());
        Limits.checkPort("peerPort", node.peerPort());
        List<Integer> ports = getPorts(node);
        if (Set.copyOf(ports).size() < ports.size()) {
            throw new IllegalArgumentException(
                    "nodeId=" + node.id() + " has ports=" + ports + "; expected three different ports");
        }
        for (NodeInfo other : otherNodes) {
            if (other.id() == node.id()) {
                throw new IllegalArgumentException("nodeId=" + node.id() + " is in use; choose an unused ID");
            }
            for (int port : ports) {
                if (other.host().equalsIgnoreCase(node.host())
                        && getPorts(other).contains(port)) {
                    throw new IllegalArgumentException("address=" + node.host() + ":" + port + " of nodeId=" + node.id()
                            + " is in use by nodeId=" + other.id());
                }
            }
        }
    }

    /** Throws {@link IllegalArgumentException} unless one of {@code nodes} is in {@code zone} and not draining. */
    static void checkZoneExists(String zone, Collection<NodeInfo> nodes) {
        checkText("zone", zone, 1);
        List<String> zones = nodes.stream()
                .filter(node -> !node.draining() && !node.zone().isEmpty())
                .map(NodeInfo::zone)
                .distinct()
                .toList();
        if (!zones.contains(zone)) {
            throw new IllegalArgumentException("zone=\"" + zone + "\" has no node; "
                    + (zones.isEmpty() ? "no node of this cluster has a zone" : "expected one of " + zones));
        }
    }

    private static void checkText(String field, String text, int minimumLength) {
        Limits.checkRange(field + " length", text.length(), minimumLength, MAX_NAME_LENGTH);
        for (int index = 0; index < text.length(); index++) {
            if (Character.isISOControl(text.charAt(index))) {
                throw new IllegalArgumentException(field + " has a control character at index " + index);
            }
        }
    }

    private static List<Integer> getPorts(NodeInfo node) {
        return List.of(node.clientPort(), node.httpPort(), node.peerPort());
    }
}
