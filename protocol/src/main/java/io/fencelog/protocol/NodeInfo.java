package io.fencelog.protocol;

/**
 * The advertised addresses of one node.
 *
 * @param id 1 or more
 * @param zone the failure domain above {@code host}; may be empty
 * @param draining whether placement avoids this node
 */
public record NodeInfo(int id, String host, int clientPort, int httpPort, int peerPort, String zone, boolean draining) {
    /** The node ID that stands for no node. */
    public static final int NO_NODE = 0;

    /** Returns whether peers and Java clients reach both at the same addresses. No majority depends on {@code httpPort}. */
    public boolean hasSameProtocolAddresses(NodeInfo other) {
        return host.equals(other.host) && clientPort == other.clientPort && peerPort == other.peerPort;
    }
}
