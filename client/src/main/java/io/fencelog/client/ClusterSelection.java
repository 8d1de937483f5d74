package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.client.core.InstanceCheck;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Reply;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the configured servers, and every node that a transport meets later, belong to one cluster. */
final class ClusterSelection {
    /** How long connecting waits for a silent server that the first cluster lists as its node. */
    private static final int LISTED_SERVER_WAIT_MILLIS = 100;

    private static final int UNLISTED_SERVER_WAIT_MILLIS = 1000;

    private final List<ServerAddress> servers;
    private final boolean clusterIdConfigured;
    private final InstanceCheck instanceCheck;
    private final Set<ServerAddress> refusedAddresses = new HashSet<>();

    /** The addresses at which a node of another instance answered last. */
    private final Map<ServerAddress, ClusterIdentity> otherInstances = new LinkedHashMap<>();

    private String clusterId;
    private @Nullable ServerAddress firstAddress;
    private @Nullable String ambiguity;
    private long firstMetadataMillis = Long.MAX_VALUE;
    private boolean complete;
    private int shardCount;

    ClusterSelection(TransportConfig config) {
        servers = config.servers();
        clusterId = config.clusterId();
        clusterIdConfigured = !clusterId.isEmpty();
        instanceCheck = new InstanceCheck(config.instanceId());
    }

    /** Returns the configured or learned cluster ID, or an empty string. */
    String getClusterId() {
        return clusterId;
    }

    /** Returns why the node at {@code address} must not be used, or null. */
    @Nullable
    String findRefusal(ServerAddress address, String foundClusterId, ClusterIdentity found) {
        if (instanceCheck.isOtherInstance(found)) {
            otherInstances.put(address, found);
        } else {
            otherInstances.remove(address);
        }
        boolean sameClusterId = clusterId.isEmpty() || clusterId.equals(foundClusterId);
        if (sameClusterId && instanceCheck.admitNode(found)) {
            clusterId = foundClusterId;
            firstAddress = Objects.requireNonNullElse(firstAddress, address);
            return null;
        }
        String expectedText = "clusterId=" + clusterId + ", " + instanceCheck.describeExpected();
        String foundText = "clusterId=" + foundClusterId + ", " + found;
        if (sameClusterId ? instanceCheck.isAmbiguous(found) : !clusterIdConfigured) {
            ambiguity = "the servers belong to two clusters: %s has %s, but %s has %s"
                    .formatted(firstAddress, expectedText, address, foundText);
            if (complete && refusedAddresses.add(address)) {
                System.getLogger(ClusterSelection.class.getName())
                        .log(System.Logger.Level.WARNING, ambiguity + "; this transport uses only the first");
            }
        }
        return "expected " + expectedText + ", found " + foundText;
    }

    /**
     * Describes the instance that has replaced the cluster of {@code metadata}, or returns null. Single nodes may run on the
     * wrong directories, so it must answer at a majority of the nodes' addresses, or at every configured server.
     */
    @Nullable
    String findReplacement(ClusterMetadata metadata) {
        long replacedCount = getAddresses(metadata).stream()
                .filter(otherInstances::containsKey)
                .count();
        boolean isReplaced = 2 * replacedCount > metadata.nodes().size()
                || otherInstances.keySet().containsAll(servers);
        return !complete || !isReplaced
                ? null
                : "the servers now belong to another instance, as after a restore: expected %s, found %s; create a new client, and reconcile the unsettled requests"
                        .formatted(
                                instanceCheck.describeExpected(),
                                otherInstances.values().stream().distinct().toList());
    }

    /**
     * Returns why no call may continue under the newest {@code metadata}, or null. A node that has not joined its cluster
     * reports the shard count of its configuration, by which calls may have been routed. No retry on this transport can succeed.
     */
    Reply.@Nullable Failure findShardCountChange(ClusterMetadata metadata) {
        return !complete || metadata.shardCount() == shardCount
                ? null
                : new Reply.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "the server at %s reported shards=%d, but the cluster has shards=%d; correct that node's configuration, and connect again"
                                .formatted(firstAddress, shardCount, metadata.shardCount()));
    }

    private static List<ServerAddress> getAddresses(ClusterMetadata metadata) {
        return metadata.nodes().stream()
                .map(node -> new ServerAddress(node.host(), node.clientPort()))
                .toList();
    }

    /**
     * Returns whether every configured server has answered, has failed, or has been silent for too long.
     *
     * @throws FencelogException if two of them belong to different clusters
     */
    boolean tryComplete(ClusterMetadata metadata, List<ServerAddress> silentServers, long nowMillis) {
        if (ambiguity != null) {
            throw new FencelogException(ErrorCode.INVALID_REQUEST, ambiguity);
        }
        firstMetadataMillis = Math.min(firstMetadataMillis, nowMillis);
        boolean allListed = getAddresses(metadata).containsAll(silentServers);
        complete = silentServers.isEmpty()
                || nowMillis - firstMetadataMillis
                        >= (allListed ? LISTED_SERVER_WAIT_MILLIS : UNLISTED_SERVER_WAIT_MILLIS);
        shardCount = metadata.shardCount();
        return complete;
    }
}
