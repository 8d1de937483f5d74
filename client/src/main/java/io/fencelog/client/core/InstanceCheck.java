package io.fencelog.client.core;

import io.fencelog.protocol.ClusterIdentity;

/**
 * Keeps a client on the first cluster instance that it meets. Another cluster with the same {@code clusterId} would
 * answer never for a request that this one has committed.
 */
public final class InstanceCheck {
    private ClusterIdentity expected = ClusterIdentity.UNKNOWN;

    public ClusterIdentity getExpected() {
        return expected;
    }

    /** Returns whether the client may use a node that states {@code found} in its Hello or in a Topology. */
    public boolean admitNode(ClusterIdentity found) {
        if (expected.conflictsWith(found)) {
            return false;
        }
        if (expected.instanceId() != 0) {
            // A node without an instance ID may still join another instance. Only an upgraded cluster needs such nodes.
            return found.instanceId() != 0 || !expected.isFoundedWithInstanceId();
        }
        if (!found.equals(ClusterIdentity.UNKNOWN)) {
            expected = found;
        }
        return true;
    }
}
