package io.fencelog.node.enrollment;

import io.fencelog.node.core.Interval;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.metadata.MetadataMachine;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Ties data directories to one cluster instance. The metadata leader commits the instance ID, and the first directory ID
 * of each node. A directory from {@code init} claims to have lost nothing, which is true only of a node's first one, so
 * it takes part in data shards only once it is enrolled.
 */
public final class Enrollment {
    /** A replica in this term has only the entries that every founder has. */
    private static final long FOUNDING_TERM = 1;

    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final LoopClock clock;
    private final Storage storage;
    private final PeerNetwork network;
    private final PeerAdmission admission;
    private final RandomGenerator random;
    private final UnverifiedFounders founders;

    /** Nodes that start together share a proposal, since every node stores each version of the metadata. */
    private final Interval proposalInterval = new Interval(50);

    private final Interval pollInterval = new Interval(50);
    private int pollRotation;
    private boolean pending;

    /** The nodes without a directory ID in {@code scannedVersion} of the metadata machine. */
    private List<Integer> unenrolledIds = List.of();

    private long scannedVersion;

    public Enrollment(NodeContext context, PeerAdmission admission) {
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        clock = context.clock();
        storage = context.storage();
        network = context.network();
        this.admission = admission;
        random = context.random();
        founders = new UnverifiedFounders(storage, admission);
        ClusterMetadata metadata = metadataStore.getMetadata();
        pending = ClusterIdentity.of(metadata).isFoundedWithInstanceId()
                && !hasStartedEmpty(storage, metadata)
                && !isEnrolled(metadata, localNodeId);
    }

    static boolean hasStartedEmpty(Storage storage, ClusterMetadata storedMetadata) {
        return storedMetadata.version() == 0 || storage.getNodeValue(NodeValue.STARTED_EMPTY).length > 0;
    }

    /** Returns whether this node's replica of {@code shard} must neither recover nor accept entries yet. */
    public boolean isPending(int shard) {
        return pending
                && (shard != ClusterMetadata.METADATA_SHARD
                        || !founders.findAwaitedIds().isEmpty());
    }

    public List<String> findProblems() {
        List<Integer> refusingIds = findFoundingBlockers();
        if (!refusingIds.isEmpty()) {
            return List.of("no cluster is founded while nodes " + refusingIds
                    + " run an instance with the same settings; stop them if their data is obsolete, and otherwise start this"
                    + " node on an empty dataDirectory without init");
        }
        if (isPending(ClusterMetadata.METADATA_SHARD) && replicas.find(ClusterMetadata.METADATA_SHARD) != null) {
            return List.of(
                    "no cluster is founded until nodes " + founders.findAwaitedIds()
                            + " run on a new or empty dataDirectory; if the cluster exists, start this node on an empty one without init");
        }
        return pending
                ? List.of("the node is not enrolled yet, which needs a majority of the nodes "
                        + metadataStore.getMetadata().getPlacement(ClusterMetadata.METADATA_SHARD))
                : List.of();
    }

    /** Makes the writes that must precede the storing of {@code next}. Returns false if it is from another cluster. */
    public boolean prepareAdoption(ClusterMetadata next) {
        ClusterMetadata current = metadataStore.getMetadata();
        ClusterIdentity currentIdentity = ClusterIdentity.of(current);
        ClusterIdentity nextIdentity = ClusterIdentity.of(next);
        if (currentIdentity.conflictsWith(nextIdentity)
                || (currentIdentity.instanceId() != 0 && nextIdentity.instanceId() == 0)) {
            return false;
        }
        if (current.version() == 0) {
            saveStartedEmpty();
        }
        if (pending && isEnrolled(next, localNodeId)) {
            pending = false;
            if (ClusterIdentity.getEnrolledDirectoryId(next, localNodeId) != storage.getDirectoryId()) {
                replicas.getAll().forEach(Replica::recordLoss);
            }
        }
        // Their replicas then recover together, so the preferred leaders are elected.
        for (int nodeId : unenrolledIds) {
            if (nodeId != localNodeId && isEnrolled(next, nodeId) && !isEnrolled(current, nodeId)) {
                network.send(nodeId, TrafficClass.CONTROL, new Message.Topology(next));
            }
        }
        return true;
    }

    public void tick(MetadataSync metadataSync) {
        if (pending && pollInterval.tryRestart(clock.getNowMillis())) {
            joinRunningInstanceIfRefused();
            // The Hello of this connection gives the directory ID to the leader.
            List<Integer> voterIds = metadataStore.getMetadata().getPlacement(ClusterMetadata.METADATA_SHARD);
            int voterId = voterIds.get(Math.floorMod(pollRotation++, voterIds.size()));
            if (voterId != localNodeId) {
                metadataSync.poll(voterId);
            }
        }
        Replica replica = replicas.find(ClusterMetadata.METADATA_SHARD);
        if (replica != null
                && replica.isServing()
                && replica.getState().getFormatVersion() >= ReplicatedFormat.V2
                && replica.getMachine() instanceof MetadataMachine machine
                && machine.getMetadata() != null) {
            proposeEnrollment(replica, machine, machine.getMetadata());
            NodeInfo address = admission.findAddressToRegister();
            if (address != null && proposalInterval.tryRestart(clock.getNowMillis())) {
                replica.propose(new Command.Administer(
                        new MetadataChange.MoveNode(machine.getMetadata().version(), address).encode()));
            }
        }
    }

    /**
     * One refusal may come from a stray directory of an earlier cluster. Once so many founders refuse that the others
     * cannot found a cluster, this directory is the stray one, and recovers as an empty one does.
     */
    private void joinRunningInstanceIfRefused() {
        List<Integer> voterIds = metadataStore.getMetadata().getPlacement(ClusterMetadata.METADATA_SHARD);
        if (!admission.getIdentity().startedEmpty()
                && admission.getIdentity().cluster().instanceId() == 0
                && 2
                                * voterIds.stream()
                                        .filter(admission::isRefusedByRunningInstance)
                                        .count()
                        >= voterIds.size()
                && replicas.getAll().stream().allMatch(this::isInFoundingTerm)) {
            replicas.getAll().forEach(Replica::recordLoss);
            saveStartedEmpty();
            admission.markStartedEmpty();
        }
    }

    /** Returns the nodes that show that {@code init} may have run again. A new instance would answer never for their commits. */
    private List<Integer> findFoundingBlockers() {
        if (admission.getIdentity().cluster().instanceId() != 0) {
            return List.of();
        }
        return metadataStore.getMetadata().nodes().stream()
                .map(NodeInfo::id)
                .filter(admission::isRefusedByRunningInstance)
                .toList();
    }

    /** The terms of a restored shard start in a later generation. */
    private boolean isInFoundingTerm(Replica replica) {
        return replica.getTerm()
                == Generation.getBase(metadataStore.getMetadata().getLostGeneration(replica.getShard()))
                        + FOUNDING_TERM;
    }

    private void saveStartedEmpty() {
        storage.putNodeValue(NodeValue.STARTED_EMPTY, new byte[] {1});
    }

    /** An enrollment without directories only publishes the nodes that an earlier release or a recovery removed. */
    private void proposeEnrollment(Replica replica, MetadataMachine machine, ClusterMetadata metadata) {
        if (metadata.version() != scannedVersion) {
            scannedVersion = metadata.version();
            unenrolledIds = metadata.nodes().stream()
                    .map(NodeInfo::id)
                    .filter(nodeId -> !isEnrolled(metadata, nodeId))
                    .toList();
        }
        SortedMap<Integer, Long> directoryIds = new TreeMap<>();
        for (int nodeId : unenrolledIds) {
            long directoryId = admission.getDirectoryId(nodeId);
            if (directoryId != 0) {
                directoryIds.put(nodeId, directoryId);
            }
        }
        boolean isPublicationDue = replica.getState().getFormatVersion() >= ReplicatedFormat.V4
                && !replica.isAwaitingGeneration()
                && metadata.version() >= metadataStore.getMetadata().version()
                && machine.hasUnpublishedRetiredNode();
        if ((isPublicationDue || !directoryIds.isEmpty())
                && findFoundingBlockers().isEmpty()
                && proposalInterval.tryRestart(clock.getNowMillis())) {
            // The node's copy has the instance ID even if an unsafe recovery removed it from the metadata shard.
            long storedId = ClusterIdentity.of(metadataStore.getMetadata()).instanceId();
            long instanceId = storedId != 0 ? storedId : random.nextLong(1, Long.MAX_VALUE);
            replica.propose(new Command.Administer(
                    new MetadataChange.Enroll(metadata.version(), instanceId, directoryIds).encode()));
        }
    }

    private static boolean isEnrolled(ClusterMetadata metadata, int nodeId) {
        return ClusterIdentity.getEnrolledDirectoryId(metadata, nodeId) != 0;
    }
}
