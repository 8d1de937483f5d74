package io.fencelog.node.enrollment;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The configured nodes that the {@code init} of this directory did not format. Each may hold the data of an existing
 * instance, so this node takes part in founding a new one only after it has admitted them all.
 */
public final class UnverifiedFounders {
    private final List<Integer> nodeIds = new ArrayList<>();
    private final PeerAdmission admission;

    UnverifiedFounders(Storage storage, PeerAdmission admission) {
        this.admission = admission;
        ByteBuffer stored = LittleEndian.wrap(storage.getNodeValue(NodeValue.UNVERIFIED_FOUNDERS));
        while (stored.hasRemaining()) {
            nodeIds.add(stored.getInt());
        }
    }

    /** Queues the write. It precedes {@link Node#bootstrap}, so that no crash leaves a founder without it. */
    public static void saveNodeIds(Storage storage, List<Integer> nodeIds) {
        if (!nodeIds.isEmpty()) {
            byte[] value = new byte[Integer.BYTES * nodeIds.size()];
            nodeIds.forEach(LittleEndian.wrap(value)::putInt);
            storage.putNodeValue(NodeValue.UNVERIFIED_FOUNDERS, value);
        }
    }

    /** Returns no node once an instance exists. */
    List<Integer> findAwaitedIds() {
        return admission.getIdentity().cluster().instanceId() != 0
                ? List.of()
                : nodeIds.stream()
                        .filter(nodeId -> admission.getDirectoryId(nodeId) == 0)
                        .toList();
    }
}
