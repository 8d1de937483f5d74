package io.fencelog.protocol;

import io.fencelog.api.internal.text.Texts;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What distinguishes two clusters with the same {@code clusterId}.
 *
 * <p>{@link ClusterMetadata} holds it, and the enrolled directory IDs, under reserved keys of its settings. A node of
 * release 0.3.0 stores and forwards those, whereas it would drop a new field and keep the metadata's version.
 *
 * @param instanceId random; 0 until the metadata shard has committed it
 * @param foundingHash covers the state machine, the first placement and any restored backup; 0 in a cluster from before release 0.4.0
 */
public record ClusterIdentity(long instanceId, long foundingHash, int shardCount, int replicaCount) {
    /** The identity of a client, of a node without metadata, and of a node of release 0.3.0. */
    public static final ClusterIdentity UNKNOWN = new ClusterIdentity(0, 0, 0, 0);

    public static final String INSTANCE_ID_KEY = "identity.instanceId";

    private static final String KEY_PREFIX = "identity.";
    private static final String FOUNDING_HASH_KEY = "identity.foundingHash";

    public static ClusterIdentity of(ClusterMetadata metadata) {
        return metadata.version() == 0
                ? UNKNOWN
                : new ClusterIdentity(
                        metadata.settings().getOrDefault(INSTANCE_ID_KEY, 0L),
                        metadata.settings().getOrDefault(FOUNDING_HASH_KEY, 0L),
                        metadata.shardCount(),
                        metadata.replicaCount());
    }

    /** Returns {@code metadata} as the start of a new instance: with a founding hash, and without an earlier identity. */
    public static ClusterMetadata toFoundingMetadata(ClusterMetadata metadata) {
        CRC32C checksum = new CRC32C();
        String backup = Objects.toString(metadata.settings().get(ClusterMetadata.RESTORED_BACKUP_KEY), "");
        checksum.update((metadata.stateMachine() + metadata.placement() + backup).getBytes(StandardCharsets.UTF_8));
        SortedMap<String, Long> settings = new TreeMap<>(metadata.settings());
        settings.keySet().removeIf(key -> key.startsWith(KEY_PREFIX));
        settings.put(FOUNDING_HASH_KEY, checksum.getValue() + 1);
        return metadata.withSettings(Collections.unmodifiableSortedMap(settings));
    }

    public static String getDirectoryIdKey(int nodeId) {
        return KEY_PREFIX + "directoryId." + nodeId;
    }

    /** Returns the ID of the first data directory of {@code nodeId}, or 0 if the node is not enrolled. */
    public static long getEnrolledDirectoryId(ClusterMetadata metadata, int nodeId) {
        return metadata.settings().getOrDefault(getDirectoryIdKey(nodeId), 0L);
    }

    /** Reverses {@link #formatInstanceId}, or throws {@link IllegalArgumentException}. */
    public static long parseInstanceId(String text) {
        if (!text.matches("(?!0{16})\\p{XDigit}{16}")) {
            throw new IllegalArgumentException(
                    "instanceId=\"%.40s\" is invalid; expected the 16 hexadecimal digits that status shows"
                            .formatted(Texts.replaceControlCharacters(text)));
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    /** Returns the instance ID as 16 hexadecimal digits, or null if there is none. */
    public @Nullable String formatInstanceId() {
        return instanceId == 0 ? null : HexFormat.of().toHexDigits(instanceId);
    }

    /** Returns whether this cluster had its instance ID before any data shard served. */
    public boolean isFoundedWithInstanceId() {
        return foundingHash != 0;
    }

    /** Returns whether the two identities certainly belong to different clusters. */
    public boolean conflictsWith(ClusterIdentity other) {
        return shardCount != 0
                && other.shardCount != 0
                && ((instanceId != 0 && other.instanceId != 0 && instanceId != other.instanceId)
                        || foundingHash != other.foundingHash
                        || shardCount != other.shardCount
                        || replicaCount != other.replicaCount);
    }

    @Override
    public String toString() {
        return "instanceId=%s, shards=%d, replicas=%d, foundingHash=%x"
                .formatted(
                        Objects.requireNonNullElse(formatInstanceId(), "none"), shardCount, replicaCount, foundingHash);
    }
}
