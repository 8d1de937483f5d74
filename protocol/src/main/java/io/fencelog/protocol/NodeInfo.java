package io.fencelog.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The advertised addresses of one node.
 *
 * @param id 1 or more
 * @param zone the failure domain above the machine; may be empty
 * @param machine the failure domain that several nodes can share; empty if that is {@code host}
 * @param draining whether placement avoids this node
 */
public record NodeInfo(
        int id,
        String host,
        int clientPort,
        int httpPort,
        int peerPort,
        String zone,
        String machine,
        boolean draining) {
    /** The node ID that stands for no node. */
    public static final int NO_NODE = 0;

    public NodeInfo {
        // The status of a release before 0.6.0 has no such field.
        machine = Objects.requireNonNullElse(machine, "");
    }

    /** Returns a node whose machine is its host. */
    public NodeInfo(int id, String host, int clientPort, int httpPort, int peerPort, String zone, boolean draining) {
        this(id, host, clientPort, httpPort, peerPort, zone, "", draining);
    }

    /** Returns the name of this node's machine, which is by default its host. */
    public String resolveMachine() {
        return machine.isEmpty() ? host : machine;
    }

    /** Returns the nodes of one machine, or throws {@link IllegalArgumentException} if it has none. */
    public static List<NodeInfo> selectMachine(List<NodeInfo> nodes, String machine) {
        List<NodeInfo> selected = nodes.stream()
                .filter(node -> node.resolveMachine().equals(machine))
                .toList();
        if (selected.isEmpty()) {
            throw new IllegalArgumentException("machine=" + machine + " has no node; expected one of "
                    + nodes.stream().map(NodeInfo::resolveMachine).distinct().toList());
        }
        return selected;
    }

    /** Returns the IDs of the nodes in {@code zone}, or none if {@code zone} is empty. */
    public static Set<Integer> selectZoneIds(Collection<NodeInfo> nodes, String zone) {
        return nodes.stream()
                .filter(node -> !zone.isEmpty() && node.zone.equals(zone))
                .map(NodeInfo::id)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Throws {@link IllegalArgumentException} if this node has no zone and another has one. Placement would take it for a zone of its own. */
    public void checkZoneBeside(List<NodeInfo> others) {
        if (zone.isEmpty()) {
            others.stream().filter(other -> !other.zone.isEmpty()).findFirst().ifPresent(other -> {
                throw new IllegalArgumentException(
                        "nodeId=%d has no zone, but nodeId=%d has zone=%s; expected a zone for every node or for none"
                                .formatted(id, other.id, other.zone));
            });
        }
    }

    /** Returns whether peers and Java clients reach both at the same addresses. No majority depends on {@code httpPort}. */
    public boolean hasSameProtocolAddresses(NodeInfo other) {
        return host.equals(other.host) && clientPort == other.clientPort && peerPort == other.peerPort;
    }
}
