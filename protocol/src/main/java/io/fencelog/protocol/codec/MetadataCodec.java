package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageInput.checkBlockLength;
import static io.fencelog.protocol.codec.MessageOutput.toFlag;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.codec.sbe.TopologyDecoder;
import io.fencelog.protocol.codec.sbe.TopologyEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Encodes {@link ClusterMetadata} as a Topology message, for the wire and for storage. Thread-safe. */
public final class MetadataCodec {
    /** A machine follows the zone in its field, so that clients of wire version 4 read the same layout. No zone has a control character. */
    private static final String MACHINE_SEPARATOR = "\t";

    private MetadataCodec() {}

    public static byte[] encode(ClusterMetadata metadata) {
        ByteBuf buffer = Unpooled.buffer();
        MessageOutput output = new MessageOutput();
        output.attach(buffer);
        encode(metadata, output);
        output.finish();
        return ByteBufUtil.getBytes(buffer);
    }

    static void encode(ClusterMetadata metadata, MessageOutput output) {
        TopologyEncoder fields = output.begin(new TopologyEncoder())
                .metadataVersion(metadata.version())
                .shardCount(metadata.shardCount())
                .replicaCount(metadata.replicaCount());
        TopologyEncoder.NodesEncoder nodes = fields.nodesCount(metadata.nodes().size());
        for (NodeInfo node : metadata.nodes()) {
            nodes.next()
                    .nodeId(node.id())
                    .clientPort(node.clientPort())
                    .httpPort(node.httpPort())
                    .peerPort(node.peerPort())
                    .draining(toFlag(node.draining()))
                    .host(node.host())
                    .zone(node.machine().isEmpty() ? node.zone() : node.zone() + MACHINE_SEPARATOR + node.machine());
        }
        TopologyEncoder.PlacementEncoder placement =
                fields.placementCount(metadata.placement().size());
        for (Map.Entry<Integer, List<Integer>> shard : metadata.placement().entrySet()) {
            List<Integer> voters = shard.getValue();
            byte[] nodeIds = new byte[voters.size() * Integer.BYTES];
            for (int index = 0; index < voters.size(); index++) {
                LittleEndian.putInt(nodeIds, index * Integer.BYTES, voters.get(index));
            }
            placement.next().shard(shard.getKey()).putNodeIds(nodeIds, 0, nodeIds.length);
        }
        TopologyEncoder.SettingsEncoder settings =
                fields.settingsCount(metadata.settings().size());
        for (Map.Entry<String, Long> setting : metadata.settings().entrySet()) {
            settings.next().value(setting.getValue()).key(setting.getKey());
        }
        fields.clusterId(metadata.clusterId()).stateMachine(metadata.stateMachine());
    }

    /** Reverses {@link #encode(ClusterMetadata)}, or throws {@link IllegalArgumentException} for any other bytes. */
    public static ClusterMetadata decode(byte[] bytes) {
        ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
        if (new MessageCodec().decode(buffer) instanceof Message.Topology topology && !buffer.isReadable()) {
            return topology.metadata();
        }
        throw new IllegalArgumentException("expected exactly one Topology message in " + bytes.length + " bytes");
    }

    static ClusterMetadata decode(MessageInput input) {
        TopologyDecoder fields = input.begin(new TopologyDecoder());
        List<NodeInfo> nodes = decodeNodes(fields.nodes(), input);
        SortedMap<Integer, List<Integer>> placement = decodePlacement(fields.placement(), input);
        SortedMap<String, Long> settings = decodeSettings(fields.settings(), input);
        String clusterId = input.readText();
        String stateMachine = input.readText();
        return new ClusterMetadata(
                clusterId,
                fields.metadataVersion(),
                fields.shardCount(),
                fields.replicaCount(),
                stateMachine,
                nodes,
                placement,
                settings);
    }

    private static List<NodeInfo> decodeNodes(TopologyDecoder.NodesDecoder group, MessageInput input) {
        checkBlockLength(group.actingBlockLength(), TopologyDecoder.NodesDecoder.sbeBlockLength());
        List<NodeInfo> nodes = new ArrayList<>();
        while (group.hasNext()) {
            group.next();
            String host = input.readText();
            String[] zoneAndMachine = input.readText().split(MACHINE_SEPARATOR, 2);
            nodes.add(new NodeInfo(
                    group.nodeId(),
                    host,
                    group.clientPort(),
                    group.httpPort(),
                    group.peerPort(),
                    zoneAndMachine[0],
                    zoneAndMachine.length > 1 ? zoneAndMachine[1] : "",
                    group.draining() != 0));
        }
        return List.copyOf(nodes);
    }

    private static SortedMap<Integer, List<Integer>> decodePlacement(
            TopologyDecoder.PlacementDecoder group, MessageInput input) {
        checkBlockLength(group.actingBlockLength(), TopologyDecoder.PlacementDecoder.sbeBlockLength());
        SortedMap<Integer, List<Integer>> placement = new TreeMap<>();
        while (group.hasNext()) {
            group.next();
            byte[] nodeIds = input.readBytes();
            List<Integer> voters = new ArrayList<>();
            for (int index = 0; index < nodeIds.length; index += Integer.BYTES) {
                voters.add(LittleEndian.getInt(nodeIds, index));
            }
            placement.put(group.shard(), List.copyOf(voters));
        }
        return Collections.unmodifiableSortedMap(placement);
    }

    private static SortedMap<String, Long> decodeSettings(TopologyDecoder.SettingsDecoder group, MessageInput input) {
        checkBlockLength(group.actingBlockLength(), TopologyDecoder.SettingsDecoder.sbeBlockLength());
        SortedMap<String, Long> settings = new TreeMap<>();
        while (group.hasNext()) {
            group.next();
            settings.put(input.readText(), group.value());
        }
        return Collections.unmodifiableSortedMap(settings);
    }
}
