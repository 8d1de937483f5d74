package io.fencelog.protocol;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The state of the metadata shard. Every node keeps a durable copy, so nothing on the data path waits for that shard.
 *
 * @param version 1 when the cluster is created; 0 on a node that knows only its configuration file and no placement
 * @param stateMachine {@code log}, {@code ledger} or a class name
 * @param placement the target voters of each shard and of {@link #METADATA_SHARD}, in order of leader preference
 * @param settings the dynamic configuration that differs from the defaults, and the keys of {@link ClusterIdentity}
 */
public record ClusterMetadata(
        String clusterId,
        long version,
        int shardCount,
        int replicaCount,
        String stateMachine,
        List<NodeInfo> nodes,
        SortedMap<Integer, List<Integer>> placement,
        SortedMap<String, Long> settings) {
    public static final int METADATA_SHARD = -1;

    /** A reserved key of {@link #settings}. With a dot and a shard appended, it holds that shard's lost generation. */
    public static final String GENERATION_KEY = "generation";

    /** A reserved key of {@link #settings}: the checksum of the backup from which the cluster was restored, if any. */
    public static final String RESTORED_BACKUP_KEY = "restoredBackup";

    /** With an instance ID appended, a reserved key of {@link #settings}: the last generation that a restore took over from that cluster. */
    public static final String SOURCE_KEY_PREFIX = "source.";

    /** A reserved key of {@link #settings}: the time at which {@link Setting#KEY_RETENTION_MILLIS} last changed from 0. */
    public static final String KEY_CLOCK_START_KEY = "keyClockStartMillis";

    /** A reserved key of {@link #settings}: the number of the {@link ClusterVersion}, once it has been raised. */
    public static final String CLUSTER_VERSION_KEY = "clusterVersion";

    /** With a node ID appended, a reserved key of {@link #settings} that marks that node as removed. */
    public static final String RETIRED_NODE_KEY_PREFIX = "retiredNode.";

    /** With a shard appended, a reserved key of {@link #settings}: the last lost generation after which that shard has opened. */
    public static final String OPENED_GENERATION_KEY_PREFIX = "openedGeneration.";

    /** The name of the one setting whose value is text. {@link #settings} has it as a key, with a dot and the zone appended. */
    public static final String PREFERRED_LEADER_ZONE_KEY = "preferredLeaderZone";

    /** In place of a shard, names the generation that all shards of a restored cluster start. */
    public static final int RESTORED_SHARDS = -2;

    public static String getSourceKey(long instanceId) {
        return SOURCE_KEY_PREFIX + HexFormat.of().toHexDigits(instanceId);
    }

    public List<Integer> getPlacement(int shard) {
        return placement.getOrDefault(shard, List.of());
    }

    public Optional<NodeInfo> findNode(int nodeId) {
        return nodes.stream().filter(node -> node.id() == nodeId).findFirst();
    }

    public boolean isRetired(int nodeId) {
        return settings.containsKey(RETIRED_NODE_KEY_PREFIX + nodeId);
    }

    public ClusterMetadata withSettings(SortedMap<String, Long> newSettings) {
        return new ClusterMetadata(
                clusterId, version, shardCount, replicaCount, stateMachine, nodes, placement, newSettings);
    }

    public long getSetting(Setting setting) {
        return settings.getOrDefault(setting.getKey(), setting.getDefaultValue());
    }

    /** Returns the zone whose replicas lead while they can, or an empty string if no zone is preferred. */
    public String getPreferredLeaderZone() {
        String prefix = getPreferredLeaderZoneKey("");
        SortedMap<String, Long> following = settings.tailMap(prefix);
        return !following.isEmpty() && following.firstKey().startsWith(prefix)
                ? following.firstKey().substring(prefix.length())
                : "";
    }

    public static String getPreferredLeaderZoneKey(String zone) {
        return PREFERRED_LEADER_ZONE_KEY + "." + zone;
    }

    /** Returns the value of every setting by its name: a {@code String} for the preferred zone, and otherwise a {@code Long}. */
    public SortedMap<String, Object> listSettings() {
        SortedMap<String, Object> values = new TreeMap<>();
        for (Setting setting : Setting.values()) {
            values.put(setting.getKey(), getSetting(setting));
        }
        values.put(PREFERRED_LEADER_ZONE_KEY, getPreferredLeaderZone());
        return values;
    }

    /** Returns the number of the {@link ClusterVersion}, also if this release does not support it. */
    public int getClusterVersionNumber() {
        return Math.toIntExact(settings.getOrDefault(CLUSTER_VERSION_KEY, 1L));
    }

    /** Returns the cluster's {@link Generation}. */
    public long getGeneration() {
        return settings.getOrDefault(GENERATION_KEY, 0L);
    }

    /** Returns the last generation at whose start {@code shard} may have lost history, or 0. */
    public long getLostGeneration(int shard) {
        return settings.getOrDefault(getGenerationKey(shard), 0L);
    }

    /** Returns whether data shard {@code shard} has yet to report its opening after its last loss of history. */
    public boolean isClosed(int shard) {
        return shard >= 0
                && getGeneration() > 0
                && getLostGeneration(shard) > settings.getOrDefault(OPENED_GENERATION_KEY_PREFIX + shard, 0L);
    }

    public boolean hasClosedShard() {
        return IntStream.range(0, shardCount).anyMatch(this::isClosed);
    }

    public static String getGenerationKey(int shard) {
        return GENERATION_KEY + "." + shard;
    }
}
