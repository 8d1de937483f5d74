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
 * The zones of a local cluster. Nodes take the zones {@code zone-1}, {@code zone-2} and so on in turn, and clients are in the first.
 *
 * @param count 0 for nodes without a zone
 * @param delayMillis what the fault proxy adds to each frame between two zones, in each direction
 */
public record ZoneLayout(int count, int delayMillis) {
    public static final ZoneLayout NONE = new ZoneLayout(0, 0);

    private static final String FILE_NAME = "zones.json";
    private static final int MAX_DELAY_MILLIS = 10_000;

    public ZoneLayout {
        Limits.checkRange("zones", count, delayMillis > 0 ? 2 : 0, Integer.MAX_VALUE);
        Limits.checkRange("zoneDelayMillis", delayMillis, 0, MAX_DELAY_MILLIS);
    }

    static ZoneLayout read(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file) ? JsonMapper.shared().readValue(file, ZoneLayout.class) : NONE;
    }

    void write(Path directory) {
        if (count > 0) {
            JsonMapper.shared().writeValue(directory.resolve(FILE_NAME), this);
        }
    }

    String getZone(int nodeId) {
        return count == 0 ? "" : formatZone((nodeId - 1) % count + 1);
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
