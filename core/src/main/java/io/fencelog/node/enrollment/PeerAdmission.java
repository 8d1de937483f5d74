package io.fencelog.node.enrollment;

import io.fencelog.node.core.MetadataStore;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeIdentity;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which processes a node exchanges messages with: those of its own cluster instance, and for each node ID only
 * the boot that answers at the registered address. Any other process of the instance may be a copy, so it exchanges
 * metadata at most. It belongs to the event loop, and exists before the {@code Node}.
 */
public final class PeerAdmission {
    private static final Logger LOG = LoggerFactory.getLogger(PeerAdmission.class);

    /** A refused connection is dialed again several times within this time. */
    private static final long REFUSAL_REPORT_MILLIS = 3000;

    private final NodeInfo configuredAddress;
    private final TimeSource time;
    private final InstanceSelection instanceSelection;

    /** Includes removed nodes, as the transport's table does. Only these nodes have entries in the other maps. */
    private final Map<Integer, NodeInfo> addresses = new HashMap<>();

    private final Map<Integer, Long> answeringBootIds = new HashMap<>();
    private final Map<Integer, Long> directoryIds = new HashMap<>();
    private final SortedMap<Integer, Refusal> refusals = new TreeMap<>();
    private final Set<Integer> peerIdsWithInstanceId = new HashSet<>();
    private final IntHashSet memberIds = new IntHashSet();

    /** The nodes that this or an earlier copy of the committed metadata listed. */
    private final Set<Integer> registeredIds = new HashSet<>();

    private ClusterMetadata metadata;
    private NodeIdentity identity;
    private @Nullable String addressProblem;

    /** The first committed address of this node that this process saw. */
    private @Nullable NodeInfo initialAddress;

    private boolean movePending;

    private record Refusal(String reason, long timeMillis) {}

    /** {@code seedMetadata} lists the configured addresses, including that of {@code nodeId}. */
    public PeerAdmission(int nodeId, NodeIdentity identity, ClusterMetadata seedMetadata, TimeSource time) {
        this.identity = identity;
        this.time = time;
        instanceSelection = new InstanceSelection(seedMetadata.nodes().size() - 1, time);
        configuredAddress = seedMetadata.findNode(nodeId).orElseThrow();
        metadata = seedMetadata;
        directoryIds.put(nodeId, identity.directoryId());
        updateMetadata(seedMetadata);
    }

    /** Reads the identity of a node that is about to start. */
    public static PeerAdmission load(
            int nodeId, ClusterMetadata seedMetadata, Storage storage, TimeSource time, RandomGenerator random) {
        ClusterMetadata metadata = MetadataStore.loadMetadata(storage, seedMetadata);
        NodeIdentity identity = new NodeIdentity(
                ClusterIdentity.UNKNOWN,
                random.nextLong(1, Long.MAX_VALUE),
                storage.getDirectoryId(),
                Enrollment.hasStartedEmpty(storage, metadata));
        PeerAdmission admission = new PeerAdmission(nodeId, identity, seedMetadata, time);
        admission.updateMetadata(metadata);
        return admission;
    }

    public NodeIdentity getIdentity() {
        return identity;
    }

    /** Adopts newer metadata. The caller then checks every open connection again. */
    public void updateMetadata(ClusterMetadata newMetadata) {
        metadata = newMetadata;
        metadata.nodes().forEach(node -> addresses.put(node.id(), node));
        memberIds.clear();
        metadata.nodes().forEach(node -> memberIds.add(node.id()));
        if (metadata.version() > 0) {
            registeredIds.addAll(memberIds);
            metadata.findNode(configuredAddress.id()).ifPresent(registered -> {
                initialAddress = Objects.requireNonNullElse(initialAddress, registered);
                movePending = !isConfigured(registered) && !registered.hasSameProtocolAddresses(initialAddress);
            });
        }
        identity = new NodeIdentity(
                ClusterIdentity.of(metadata), identity.bootId(), identity.directoryId(), identity.startedEmpty());
        addressProblem = computeAddressProblem();
    }

    /** Returns where {@code nodeId} is dialed: its address in the metadata, or else in the configuration. */
    public Optional<NodeInfo> findAddress(int nodeId) {
        return Optional.ofNullable(addresses.get(nodeId));
    }

    public boolean isMember(int nodeId) {
        return memberIds.contains(nodeId);
    }

    public List<Integer> listOtherMembers() {
        return memberIds.stream().filter(id -> id != configuredAddress.id()).toList();
    }

    /** Returns why this process may be a copy and must serve no client, or null. */
    public @Nullable String getAddressProblem() {
        return addressProblem;
    }

    /** Returns whether this process has reached itself at its registered address. Until then it keeps dialing that. */
    public boolean isOwnAddressVerified() {
        return hasAnswered(configuredAddress.id(), identity.bootId());
    }

    /** Records the Hello with which a registered address answered. Returns whether it came from a new boot. */
    public boolean recordAnswer(Message.Hello answer) {
        recordPeerCluster(answer.nodeId(), answer.identity().cluster());
        if (answer.identity().cluster().instanceId() != 0
                && !identity.cluster().conflictsWith(answer.identity().cluster())) {
            peerIdsWithInstanceId.add(answer.nodeId());
        } else {
            peerIdsWithInstanceId.remove(answer.nodeId());
        }
        long bootId = answer.identity().bootId();
        if (hasAnswered(answer.nodeId(), bootId)) {
            return false;
        }
        answeringBootIds.put(answer.nodeId(), bootId);
        addressProblem = computeAddressProblem();
        return true;
    }

    /** Returns why no message may pass between this node and the sender of {@code hello}, or null. */
    public @Nullable String findRefusal(Message.Hello hello) {
        NodeIdentity peer = hello.identity();
        if (identity.cluster().conflictsWith(peer.cluster())) {
            return describeConflict(hello);
        }
        if (peer.cluster().instanceId() != 0 || peer.startedEmpty()) {
            return null;
        }
        long enrolledId = ClusterIdentity.getEnrolledDirectoryId(metadata, hello.nodeId());
        return enrolledId == 0 || enrolledId == peer.directoryId()
                ? null
                : ("node %d has directoryId=%x, but instanceId=%s of clusterId=%s enrolled it with directoryId=%x: init was"
                                + " run again, or one directory is from another cluster. To join a cluster, start on an empty"
                                + " dataDirectory without init")
                        .formatted(
                                hello.nodeId(),
                                peer.directoryId(),
                                identity.cluster().formatInstanceId(),
                                metadata.clusterId(),
                                enrolledId);
    }

    /**
     * Returns whether the sender's registered address must answer with the same boot before a message passes. A node
     * without an address is no member, so {@link #filterMessage} restricts it.
     */
    public boolean requiresAddressCheck(Message.Hello hello) {
        return !hasAnswered(hello.nodeId(), hello.identity().bootId()) && addresses.containsKey(hello.nodeId());
    }

    /**
     * Returns what this node may act on of a {@code message} from an admitted process, or null. A sender that the metadata
     * does not list is new, removed or a copy, so it only exchanges metadata.
     */
    public @Nullable PeerMessage filterMessage(int senderId, PeerMessage message) {
        if (metadata.version() == 0 && message instanceof Message.Topology topology) {
            ClusterIdentity offered = ClusterIdentity.of(topology.metadata());
            recordPeerCluster(senderId, offered);
            if (!instanceSelection.isSelected(offered)) {
                return null;
            }
        }
        if (memberIds.contains(senderId)) {
            if (metadata.version() == 0 && message instanceof Message.Leaders) {
                instanceSelection.recordLeader(senderId);
            }
            return message;
        }
        if (message instanceof PeerMessage.Heartbeat heartbeat) {
            return filterMessage(senderId, new PeerMessage.TopologyPoll(heartbeat.metadataVersion()));
        }
        // Only the operator's configuration can vouch for a generation that this node has missed.
        boolean isConfiguredNewNode =
                addresses.containsKey(senderId) && !registeredIds.contains(senderId) && !metadata.isRetired(senderId);
        boolean hasNoOtherSource = metadata.version() == 0 && addresses.size() == 1;
        boolean isAccepted = false;
        if (message instanceof PeerMessage.TopologyPoll poll && !MetadataSync.STARTUP_POLL.equals(poll)) {
            isAccepted = hasNoOtherSource || isConfiguredNewNode || isOfKnownGeneration(poll.knownVersion());
        } else if (message instanceof Message.Topology topology) {
            isAccepted = hasNoOtherSource
                    || (isConfiguredNewNode
                            && topology.metadata()
                                    .findNode(configuredAddress.id())
                                    .isPresent())
                    || isContinuedBy(topology.metadata());
        }
        return isAccepted ? message : null;
    }

    /**
     * Returns whether {@code offered} is a later version of this node's own metadata, whoever sends it. A copy of the
     * cluster changes its metadata only in a new generation.
     */
    public boolean isContinuedBy(ClusterMetadata offered) {
        return offered.version() > metadata.version()
                && offered.getGeneration() == metadata.getGeneration()
                && identity.cluster().instanceId() != 0
                && identity.cluster().equals(ClusterIdentity.of(offered));
    }

    /** Returns the metadata for a peer that may have missed a change of this node's address, or null if none would accept it. */
    public Message.@Nullable Topology createMetadataOffer() {
        return identity.cluster().instanceId() == 0 ? null : new Message.Topology(metadata);
    }

    private void recordPeerCluster(int nodeId, ClusterIdentity cluster) {
        if (metadata.version() == 0 && nodeId != configuredAddress.id() && addresses.containsKey(nodeId)) {
            instanceSelection.recordAnswer(nodeId, cluster);
        }
    }

    private boolean isOfKnownGeneration(long metadataVersion) {
        return Generation.of(metadataVersion) <= metadata.getGeneration();
    }

    /** Returns the refusal of a process that claims {@code nodeId} and did not answer at its address. */
    public String describeFailedAddressCheck(int nodeId, String cause) {
        return "the process that connects as node %d does not answer at the registered %s: %s"
                .formatted(nodeId, formatAddress(getAddress(nodeId)), cause);
    }

    /** Notes the directory of a peer that passed every check, so that the metadata leader can enroll it. */
    public void recordAdmission(Message.Hello hello) {
        if (addresses.containsKey(hello.nodeId())) {
            directoryIds.put(hello.nodeId(), hello.identity().directoryId());
        }
    }

    /**
     * Notes that either side refused a connection that this node dialed. Refused incoming connections are not problems of
     * this node: a copy of the cluster must not make it unhealthy.
     */
    public void recordRefusal(int nodeId, String reason) {
        Refusal previous = refusals.put(nodeId, new Refusal(reason, time.getMonotonicMillis()));
        if (previous == null || !previous.reason().equals(reason)) {
            LOG.warn("the connection to node {} is refused: {}", nodeId, reason);
        }
    }

    /** Returns the configured address of a cluster's only node if that should replace the registered one, or null. */
    @Nullable
    NodeInfo findAddressToRegister() {
        NodeInfo registered = getAddress(configuredAddress.id());
        return isOwnAddressVerified() || addressProblem != null || isConfigured(registered) ? null : configuredAddress;
    }

    /** Returns whether this process still runs at the address from before a move, where restarted peers refuse it. */
    public boolean isMovePending() {
        return movePending;
    }

    /** Returns the directory ID of this node or of an admitted peer, or 0. */
    long getDirectoryId(int nodeId) {
        return directoryIds.getOrDefault(nodeId, 0L);
    }

    /** Returns whether {@code nodeId} runs an instance with this node's founding settings, and refuses this node. */
    boolean isRefusedByRunningInstance(int nodeId) {
        Refusal refusal = refusals.get(nodeId);
        return refusal != null && isRecent(refusal) && peerIdsWithInstanceId.contains(nodeId);
    }

    /** Makes later Hellos state that the directory claims no earlier vote or entry. */
    void markStartedEmpty() {
        identity = new NodeIdentity(identity.cluster(), identity.bootId(), identity.directoryId(), true);
    }

    public List<String> findProblems(IntPredicate isPeerAlive) {
        if (addressProblem != null) {
            return List.of(addressProblem);
        }
        List<String> problems = new ArrayList<>(metadata.version() == 0 ? instanceSelection.findProblems() : List.of());
        refusals.forEach((nodeId, refusal) -> {
            if (isRecent(refusal) && !isPeerAlive.test(nodeId)) {
                problems.add("the connection to node " + nodeId + " is refused: " + refusal.reason());
            }
        });
        return problems;
    }

    /**
     * Silence at an unchanged address is no problem, since some networks do not route a node's address back to it. The
     * only node of a cluster may change its address.
     */
    private @Nullable String computeAddressProblem() {
        NodeInfo registered = getAddress(configuredAddress.id());
        if (isOwnAddressVerified()) {
            return null;
        }
        if (answeringBootIds.containsKey(registered.id())) {
            return "another process runs as node %d at the registered %s, so this one is a copy and cannot serve"
                    .formatted(registered.id(), formatAddress(registered));
        }
        return metadata.nodes().equals(List.of(registered)) || isConfigured(registered)
                ? null
                : describeChangedAddress(registered);
    }

    private String describeChangedAddress(NodeInfo registered) {
        return ("node %d is registered with %s, but configured with %s. A copy of a data directory cannot run at another"
                        + " address; to move a node, use `fencelog node move`")
                .formatted(registered.id(), formatAddress(registered), formatAddress(configuredAddress));
    }

    /** Lists the nodes in order, so that both sides give the same text. */
    private String describeConflict(Message.Hello hello) {
        String format = "node %d (%s)";
        return Stream.of(
                                format.formatted(configuredAddress.id(), identity.cluster()),
                                format.formatted(
                                        hello.nodeId(), hello.identity().cluster()))
                        .sorted()
                        .collect(Collectors.joining(" and "))
                + " belong to different clusters with clusterId=" + metadata.clusterId()
                + ": one directory is from another cluster, or init ran with other shards, replicas, stateMachine or nodes";
    }

    private boolean isConfigured(NodeInfo address) {
        return address.hasSameProtocolAddresses(configuredAddress);
    }

    private boolean isRecent(Refusal refusal) {
        return time.getMonotonicMillis() - refusal.timeMillis() < REFUSAL_REPORT_MILLIS;
    }

    private boolean hasAnswered(int nodeId, long bootId) {
        Long answeringBootId = answeringBootIds.get(nodeId);
        return answeringBootId != null && answeringBootId == bootId;
    }

    private NodeInfo getAddress(int nodeId) {
        return findAddress(nodeId).orElseThrow();
    }

    private static String formatAddress(NodeInfo node) {
        return "host=" + node.host() + ", clientPort=" + node.clientPort() + ", peerPort=" + node.peerPort();
    }
}
