package io.fencelog.harness.cluster;

import io.fencelog.api.Limits;
import io.fencelog.harness.proxy.Link;
import io.fencelog.harness.proxy.LinkRule;
import io.fencelog.protocol.NodeInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * The failure domains of a local cluster. Nodes take the machines {@code machine-1}, {@code machine-2} and so on in turn. Machines, or nodes without one, take the zones {@code zone-1}, {@code zone-2} and so on in turn, and clients are in the first.
 *
 * @param machineCount 0 for nodes without a machine
 * @param zoneCount 0 for nodes without a zone
 * @param delayMillis what the fault proxy adds to each frame between two zones, in each direction
 */
public record NodeLayout(int machineCount, int zoneCount, int delayMillis) {
    public static final NodeLayout NONE = new NodeLayout(0, 0, 0);

    private static final String FILE_NAME = "layout.json";
    private static final int MAX_DELAY_MILLIS = 10_000;

    public NodeLayout {
        Limits.checkRange("machines", machineCount, 0, Integer.MAX_VALUE);
        Limits.checkRange(
                "zones", zoneCount, delayMillis > 0 ? 2 : 0, machineCount > 0 ? machineCount : Integer.MAX_VALUE);
        Limits.checkRange("zoneDelayMillis", delayMillis, 0, MAX_DELAY_MILLIS);
    }

    static NodeLayout read(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file) ? JsonMapper.shared().readValue(file, NodeLayout.class) : NONE;
    }

    void write(Path directory) {
        if (!equals(NONE)) {
            JsonMapper.shared().writeValue(directory.resolve(FILE_NAME), this);
        }
    }

    String getZone(int nodeId) {
        int index = machineCount == 0 ? nodeId - 1 : (nodeId - 1) % machineCount;
        return zoneCount == 0 ? "" : formatZone(index % zoneCount + 1);
    }

    String getMachine(int nodeId) {
        return machineCount == 0 ? "" : "machine-" + ((nodeId - 1) % machineCount + 1);
    }

    public static String formatZone(int number) {
        return "zone-" + number;
    }

    List<LinkRule> createRules(List<NodeInfo> nodes) {
        Map<Integer, String> zones = new HashMap<>(Map.of(Link.CLIENT, getZone(1)));
        nodes.forEach(node -> zones.put(node.id(), node.zone()));
        return delayMillis == 0
                ? List.of()
                : List.of(LinkRule.createImpairment(
                        Link.createOneWay(zones.keySet(), zones.keySet()).stream()
                                .filter(link ->
                                        !Objects.equals(zones.get(link.fromNodeId()), zones.get(link.toNodeId())))
                                .collect(Collectors.toSet()),
                        delayMillis,
                        0));
    }
}
