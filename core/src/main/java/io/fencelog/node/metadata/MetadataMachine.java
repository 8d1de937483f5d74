package io.fencelog.node.metadata;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.MetadataResult;
import io.fencelog.protocol.admin.MetadataResult.Status;
import io.fencelog.protocol.admin.TimedChange;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.replica.state.MutableRecordView;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies each {@link MetadataChange} at most once, and answers it with a {@link MetadataResult}. An invalid change is
 * refused and never throws, because an exception would halt the metadata shard on every replica.
 */
public final class MetadataMachine implements StateMachine {

    /** The encoded recent changes by expected version. */
    private final NavigableMap<Long, byte[]> appliedChanges = new TreeMap<>();

    /** Invariant: never reused, so that a removed node's old disk cannot pass for a member. */
    private final NavigableSet<Integer> retiredNodeIds = new TreeSet<>();

    private @Nullable ClusterMetadata metadata;
    private byte[] encodedMetadata = new byte[0];

    /** Returns the current metadata, or null before {@link MetadataChange.InitializeCluster} is applied. */
    public @Nullable ClusterMetadata getMetadata() {
        return metadata;
    }

    @Override
    public byte[] apply(RecordView record) {
        boolean hadKeyRetention = metadata == null || metadata.getSetting(Setting.KEY_RETENTION_MILLIS) != 0;
        long previousVersion = metadata == null ? 0 : metadata.version();
        boolean isV4 = record instanceof MutableRecordView view && view.getFormatVersion() >= ReplicatedFormat.V4;
        TimedChange timed = isV4
                ? TimedChange.decode(record.copyPayload(), record.getTimestampMillis())
                : new TimedChange(record.getTimestampMillis(), record.copyPayload());
        byte[] change = timed.change();
        MetadataResult result = applyChange(change);
        if (!hadKeyRetention
                && metadata != null
                && metadata.getSetting(Setting.KEY_RETENTION_MILLIS) != 0
                && MetadataChange.decode(change) instanceof MetadataChange.SetSetting
                && isV4) {
            SortedMap<String, Long> settings = new TreeMap<>(metadata.settings());
            settings.put(
                    ClusterMetadata.KEY_CLOCK_START_KEY, Math.min(timed.wallMillis(), record.getTimestampMillis()));
            setMetadata(metadata.withSettings(Collections.unmodifiableSortedMap(settings)));
        }
        // Nodes already store a reinstated version, so its content must not change.
        if (isV4
                && metadata != null
                && metadata.version() != previousVersion
                && hasUnpublishedRetiredNode()
                && !(MetadataChange.decode(change) instanceof MetadataChange.Reinstate)) {
            SortedMap<String, Long> settings = new TreeMap<>(metadata.settings());
            retiredNodeIds.forEach(nodeId -> settings.put(ClusterMetadata.RETIRED_NODE_KEY_PREFIX + nodeId, 1L));
            setMetadata(metadata.withSettings(Collections.unmodifiableSortedMap(settings)));
        }
        return result.encode();
    }

    /** Returns whether the metadata lacks the mark of a removed node. The next change under {@link ReplicatedFormat#V4} adds it. */
    public boolean hasUnpublishedRetiredNode() {
        ClusterMetadata current = metadata;
        return current != null && !retiredNodeIds.stream().allMatch(current::isRetired);
    }

    /** Returns the encoded metadata, whatever {@code query} holds. */
    @Override
    public byte[] query(byte[] query) {
        return encodedMetadata;
    }

    @Override
    public long getStateHash() {
        return Arrays.hashCode(encodedMetadata);
    }

    @Override
    public long getHeapBytes() {
        return encodedMetadata.length;
    }

    @Override
    public Snapshot snapshot() {
        byte[] frozenMetadata = encodedMetadata;
        List<byte[]> frozenChanges = List.copyOf(appliedChanges.values());
        List<Integer> frozenNodeIds = List.copyOf(retiredNodeIds);
        return stream -> {
            DataOutputStream output = new DataOutputStream(stream);
            writeArray(output, frozenMetadata);
            output.writeInt(frozenChanges.size());
            for (byte[] change : frozenChanges) {
                writeArray(output, change);
            }
            output.writeInt(frozenNodeIds.size());
            for (int nodeId : frozenNodeIds) {
                output.writeInt(nodeId);
            }
        };
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        DataInputStream input = new DataInputStream(stream);
        encodedMetadata = readArray(input);
        metadata = encodedMetadata.length == 0 ? null : MetadataCodec.decode(encodedMetadata);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            byte[] change = readArray(input);
            appliedChanges.put(MetadataChange.decode(change).expectedVersion(), change);
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            retiredNodeIds.add(input.readInt());
        }
    }

    MetadataResult applyChange(byte[] encodedChange) {
        long version = metadata == null ? 0 : metadata.version();
        try {
            MetadataChange change = MetadataChange.decode(encodedChange);
            if (change instanceof MetadataChange.Unconditional) {
                return new MetadataResult(Status.APPLIED, applyUnconditionally(change, version), "");
            }
            if (Arrays.equals(appliedChanges.get(change.expectedVersion()), encodedChange)) {
                return new MetadataResult(Status.APPLIED, change.expectedVersion() + 1, "");
            }
            if (change.expectedVersion() != version) {
                return new MetadataResult(
                        Status.CONFLICT,
                        version,
                        "expectedVersion=" + change.expectedVersion() + " differs from the metadata version="
                                + version);
            }
            ClusterMetadata changed = metadata == null
                    ? getFoundingMetadata(change)
                    : new MetadataEditor(metadata, retiredNodeIds::contains).applyChange(change);
            setMetadata(changed);
            recordChange(change, encodedChange);
            return new MetadataResult(Status.APPLIED, changed.version(), "");
        } catch (IllegalArgumentException e) {
            return new MetadataResult(Status.REFUSED, version, String.valueOf(e.getMessage()));
        }
    }

    private void setMetadata(ClusterMetadata changed) {
        encodedMetadata = MetadataCodec.encode(changed);
        metadata = changed;
    }

    /** Returns the version that follows {@code version}. */
    private long applyUnconditionally(MetadataChange change, long version) {
        if (change instanceof MetadataChange.Reinstate reinstate
                && reinstate.metadata().version() >= version) {
            getNodeIds(metadata).stream()
                    .filter(nodeId -> reinstate.metadata().findNode(nodeId).isEmpty())
                    .forEach(nodeId -> retiredNodeIds.add(nodeId));
            setMetadata(reinstate.metadata());
        } else if (change instanceof MetadataChange.StartGeneration start
                && metadata != null
                && start.generation() > metadata.getLostGeneration(start.shard())) {
            setMetadata(new MetadataEditor(metadata, retiredNodeIds::contains).applyChange(start));
        } else if (change instanceof MetadataChange.OpenShard open
                && metadata != null
                && metadata.isClosed(open.shard())
                && open.generation() >= metadata.getLostGeneration(open.shard())) {
            setMetadata(new MetadataEditor(metadata, retiredNodeIds::contains).applyChange(open));
        }
        return metadata == null ? 0 : metadata.version();
    }

    private static List<Integer> getNodeIds(@Nullable ClusterMetadata metadata) {
        return metadata == null
                ? List.of()
                : metadata.nodes().stream().map(NodeInfo::id).toList();
    }

    private void recordChange(MetadataChange change, byte[] encodedChange) {
        appliedChanges.put(change.expectedVersion(), encodedChange);
        if (appliedChanges.size() > MetadataChange.RETAINED_CHANGE_COUNT) {
            appliedChanges.pollFirstEntry();
        }
        if (change instanceof MetadataChange.RemoveNode remove) {
            retiredNodeIds.add(remove.nodeId());
        }
    }

    private static ClusterMetadata getFoundingMetadata(MetadataChange change) {
        if (!(change instanceof MetadataChange.InitializeCluster initialization)) {
            throw new IllegalArgumentException("the cluster has no metadata; run fencelog init");
        }
        Limits.checkRange("version", initialization.metadata().version(), 1, 1);
        return initialization.metadata();
    }

    private static void writeArray(DataOutput output, byte[] array) throws IOException {
        output.writeInt(array.length);
        output.write(array);
    }

    private static byte[] readArray(DataInput input) throws IOException {
        byte[] array = new byte[input.readInt()];
        input.readFully(array);
        return array;
    }
}
