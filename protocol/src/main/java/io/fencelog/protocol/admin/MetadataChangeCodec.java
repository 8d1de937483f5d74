package io.fencelog.protocol.admin;

import io.fencelog.api.Limits;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange.AddNode;
import io.fencelog.protocol.admin.MetadataChange.DrainNode;
import io.fencelog.protocol.admin.MetadataChange.InitializeCluster;
import io.fencelog.protocol.admin.MetadataChange.PreferLeader;
import io.fencelog.protocol.admin.MetadataChange.RemoveNode;
import io.fencelog.protocol.admin.MetadataChange.ReplaceNode;
import io.fencelog.protocol.admin.MetadataChange.SetSetting;
import io.fencelog.protocol.codec.MetadataCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The layout of a {@link MetadataChange}: int8 type, int64 expectedVersion, then the record's other components in order,
 * as {@link DataOutput} writes them. The log entry that carries it provides the format version and the checksum.
 */
final class MetadataChangeCodec {
    private static final int INITIALIZE_CLUSTER = 1;
    private static final int ADD_NODE = 2;
    private static final int DRAIN_NODE = 3;
    private static final int REMOVE_NODE = 4;
    private static final int REPLACE_NODE = 5;
    private static final int PREFER_LEADER = 6;
    private static final int SET_SETTING = 7;
    private static final int ENROLL = 8;
    private static final int MOVE_NODE = 9;
    private static final int START_GENERATION = 20;
    private static final int REINSTATE = 21;
    private static final int OPEN_SHARD = 22;
    private static final int RAISE_CLUSTER_VERSION = 29;

    /** Like {@link #SET_SETTING}, for a setting that release 0.3.0 would refuse. */
    static final int SET_LATER_SETTING = 30;

    /** Like {@link #SET_SETTING}, for a setting that a release before format 4 would refuse. */
    private static final int SET_FORMAT_4_SETTING = 31;

    /** Starts a {@link TimedChange}, which {@link #decode} refuses. */
    static final int TIMED_CHANGE = 32;

    /** Like {@link #SET_SETTING}, for a setting that a release before format 5 would refuse. */
    private static final int SET_FORMAT_5_SETTING = 33;

    // Like the types above, with the node's machine after its zone.
    private static final int ADD_NODE_ON_MACHINE = 40;
    private static final int REPLACE_NODE_ON_MACHINE = 41;
    private static final int MOVE_NODE_ON_MACHINE = 42;

    private static final int PREFER_LEADER_ZONE = 50;

    /** Two lists, each after its int32 length. Every node has its machine. */
    private static final int CHANGE_NODES = 43;

    private MetadataChangeCodec() {}

    static byte[] encode(MetadataChange change) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            writeChange(new DataOutputStream(bytes), change);
        } catch (IOException e) {
            throw new IllegalArgumentException("metadata change has a string over the limit of 65535 bytes", e);
        }
        return bytes.toByteArray();
    }

    static boolean isUnconditional(byte[] bytes) {
        return bytes.length > 0 && (bytes[0] == START_GENERATION || bytes[0] == REINSTATE || bytes[0] == OPEN_SHARD);
    }

    static MetadataChange decode(byte[] bytes) {
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
        try {
            MetadataChange change = readChange(input);
            Limits.checkRange("metadata change length", bytes.length, 0, bytes.length - input.available());
            return change;
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "metadata change of length=" + bytes.length + " is truncated or has a malformed string", e);
        }
    }

    /** Apply refuses a change of another length. */
    static int findClusterVersion(byte[] bytes) {
        return bytes.length == 1 + Long.BYTES + Integer.BYTES
                        && bytes[0] == RAISE_CLUSTER_VERSION
                        && decode(bytes) instanceof MetadataChange.RaiseClusterVersion raise
                ? raise.clusterVersion()
                : 0;
    }

    static int getMinFormatVersion(byte[] bytes) {
        if (bytes[0] == RAISE_CLUSTER_VERSION
                || bytes[0] == SET_FORMAT_5_SETTING
                || bytes[0] == PREFER_LEADER_ZONE
                || (bytes[0] >= ADD_NODE_ON_MACHINE && bytes[0] <= CHANGE_NODES)) {
            return ReplicatedFormat.V5;
        }
        if (bytes[0] == OPEN_SHARD || bytes[0] == SET_FORMAT_4_SETTING) {
            return ReplicatedFormat.V4;
        }
        return bytes[0] > SET_SETTING ? ReplicatedFormat.V2 : ReplicatedFormat.V1;
    }

    private static int getSettingType(String key) {
        if (key.equals(Setting.REQUIRE_KEY_TIME.getKey())) {
            return SET_FORMAT_5_SETTING;
        }
        if (key.equals(Setting.ACCEPTED_KEY_LOSS_MILLIS.getKey())) {
            return SET_FORMAT_4_SETTING;
        }
        return key.equals(Setting.KEY_RETENTION_MILLIS.getKey()) ? SET_LATER_SETTING : SET_SETTING;
    }

    private static void writeChange(DataOutput output, MetadataChange change) throws IOException {
        if (change instanceof InitializeCluster initialization) {
            writeHeader(output, INITIALIZE_CLUSTER, change);
            output.write(MetadataCodec.encode(initialization.metadata()));
        } else if (change instanceof MetadataChange.StartGeneration start) {
            writeHeader(output, START_GENERATION, change);
            output.writeLong(start.generation());
            output.writeInt(start.shard());
        } else if (change instanceof MetadataChange.OpenShard open) {
            writeHeader(output, OPEN_SHARD, change);
            output.writeLong(open.generation());
            output.writeInt(open.shard());
        } else if (change instanceof MetadataChange.RaiseClusterVersion raise) {
            writeHeader(output, RAISE_CLUSTER_VERSION, change);
            output.writeInt(raise.clusterVersion());
        } else if (change instanceof MetadataChange.Reinstate reinstate) {
            writeHeader(output, REINSTATE, change);
            output.write(MetadataCodec.encode(reinstate.metadata()));
        } else if (change instanceof AddNode add) {
            writeHeader(output, add.node().machine().isEmpty() ? ADD_NODE : ADD_NODE_ON_MACHINE, change);
            writeNode(output, add.node());
        } else if (change instanceof MetadataChange.MoveNode move) {
            writeHeader(output, move.node().machine().isEmpty() ? MOVE_NODE : MOVE_NODE_ON_MACHINE, change);
            writeNode(output, move.node());
        } else if (change instanceof MetadataChange.ChangeNodes nodes) {
            writeHeader(output, CHANGE_NODES, change);
            writeNodeLists(output, nodes);
        } else if (change instanceof DrainNode drain) {
            writeHeader(output, DRAIN_NODE, change);
            output.writeInt(drain.nodeId());
        } else if (change instanceof RemoveNode remove) {
            writeHeader(output, REMOVE_NODE, change);
            output.writeInt(remove.nodeId());
        } else if (change instanceof ReplaceNode replace) {
            writeHeader(output, replace.node().machine().isEmpty() ? REPLACE_NODE : REPLACE_NODE_ON_MACHINE, change);
            output.writeInt(replace.oldNodeId());
            writeNode(output, replace.node());
        } else if (change instanceof MetadataChange.Enroll enroll) {
            writeHeader(output, ENROLL, change);
            output.writeLong(enroll.instanceId());
            writeDirectoryIds(output, enroll.directoryIds());
        } else if (change instanceof MetadataChange.PreferLeaderZone prefer) {
            writeHeader(output, PREFER_LEADER_ZONE, change);
            output.writeUTF(prefer.zone());
        } else if (change instanceof PreferLeader prefer) {
            writeHeader(output, PREFER_LEADER, change);
            output.writeInt(prefer.shard());
            output.writeInt(prefer.nodeId());
        } else {
            SetSetting setting = (SetSetting) change;
            writeHeader(output, getSettingType(setting.key()), change);
            output.writeUTF(setting.key());
            output.writeLong(setting.value());
        }
    }

    private static MetadataChange readChange(DataInputStream input) throws IOException {
        int type = input.readUnsignedByte();
        long expectedVersion = input.readLong();
        return switch (type) {
            case INITIALIZE_CLUSTER -> new InitializeCluster(MetadataCodec.decode(input.readAllBytes()));
            case START_GENERATION -> new MetadataChange.StartGeneration(input.readLong(), input.readInt());
            case OPEN_SHARD -> new MetadataChange.OpenShard(input.readLong(), input.readInt());
            case RAISE_CLUSTER_VERSION -> new MetadataChange.RaiseClusterVersion(expectedVersion, input.readInt());
            case REINSTATE -> new MetadataChange.Reinstate(MetadataCodec.decode(input.readAllBytes()));
            case ADD_NODE, ADD_NODE_ON_MACHINE -> new AddNode(expectedVersion, readNode(input, type != ADD_NODE));
            case MOVE_NODE, MOVE_NODE_ON_MACHINE ->
                new MetadataChange.MoveNode(expectedVersion, readNode(input, type != MOVE_NODE));
            case CHANGE_NODES -> readNodeLists(expectedVersion, input);
            case DRAIN_NODE -> new DrainNode(expectedVersion, input.readInt());
            case REMOVE_NODE -> new RemoveNode(expectedVersion, input.readInt());
            case REPLACE_NODE, REPLACE_NODE_ON_MACHINE ->
                new ReplaceNode(expectedVersion, input.readInt(), readNode(input, type != REPLACE_NODE));
            case PREFER_LEADER -> new PreferLeader(expectedVersion, input.readInt(), input.readInt());
            case PREFER_LEADER_ZONE -> new MetadataChange.PreferLeaderZone(expectedVersion, input.readUTF());
            case ENROLL -> new MetadataChange.Enroll(expectedVersion, input.readLong(), readDirectoryIds(input));
            case SET_SETTING, SET_LATER_SETTING, SET_FORMAT_4_SETTING, SET_FORMAT_5_SETTING ->
                new SetSetting(expectedVersion, input.readUTF(), input.readLong());
            default -> throw new IllegalArgumentException("metadata change type=" + type + " is unknown");
        };
    }

    private static void writeHeader(DataOutput output, int type, MetadataChange change) throws IOException {
        output.writeByte(type);
        output.writeLong(change.expectedVersion());
    }

    private static void writeDirectoryIds(DataOutput output, SortedMap<Integer, Long> directoryIds) throws IOException {
        output.writeInt(directoryIds.size());
        for (Map.Entry<Integer, Long> entry : directoryIds.entrySet()) {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        }
    }

    private static SortedMap<Integer, Long> readDirectoryIds(DataInput input) throws IOException {
        SortedMap<Integer, Long> directoryIds = new TreeMap<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            directoryIds.put(input.readInt(), input.readLong());
        }
        return directoryIds;
    }

    private static void writeNodeLists(DataOutput output, MetadataChange.ChangeNodes change) throws IOException {
        output.writeInt(change.addedNodes().size());
        for (NodeInfo node : change.addedNodes()) {
            writeNode(output, node);
            if (node.machine().isEmpty()) {
                output.writeUTF("");
            }
        }
        output.writeInt(change.drainedIds().size());
        for (int nodeId : change.drainedIds()) {
            output.writeInt(nodeId);
        }
    }

    private static MetadataChange readNodeLists(long expectedVersion, DataInput input) throws IOException {
        List<NodeInfo> addedNodes = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            addedNodes.add(readNode(input, true));
        }
        List<Integer> drainedIds = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            drainedIds.add(input.readInt());
        }
        return new MetadataChange.ChangeNodes(expectedVersion, List.copyOf(addedNodes), List.copyOf(drainedIds));
    }

    /** Omits {@code draining}, because a node never joins in that state. */
    private static void writeNode(DataOutput output, NodeInfo node) throws IOException {
        output.writeInt(node.id());
        output.writeUTF(node.host());
        output.writeInt(node.clientPort());
        output.writeInt(node.httpPort());
        output.writeInt(node.peerPort());
        output.writeUTF(node.zone());
        if (!node.machine().isEmpty()) {
            output.writeUTF(node.machine());
        }
    }

    private static NodeInfo readNode(DataInput input, boolean hasMachine) throws IOException {
        return new NodeInfo(
                input.readInt(),
                input.readUTF(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readUTF(),
                hasMachine ? input.readUTF() : "",
                false);
    }
}
