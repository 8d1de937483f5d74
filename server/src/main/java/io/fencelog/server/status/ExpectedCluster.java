package io.fencelog.server.status;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that an operator's command is meant for.
 *
 * @param instanceId as status shows it, or null to accept any instance
 */
public record ExpectedCluster(String clusterId, @Nullable String instanceId) {
    /** Throws {@link IllegalStateException} if one of {@code reports} is from another cluster. */
    public void checkReports(List<StatusReport> reports) {
        reports.forEach(report -> report.checkClusterId(clusterId));
        Set<String> foundIds = reports.stream()
                .map(StatusReport::instanceId)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(TreeSet::new));
        // A node that is still loading may not have read its instance ID yet.
        boolean isUndecided =
                foundIds.isEmpty() && (reports.isEmpty() || reports.stream().anyMatch(StatusReport::lacksReplicas));
        if (instanceId != null && !isUndecided) {
            checkInstanceIds(instanceId, foundIds);
        }
    }

    /** Throws {@link IllegalStateException} unless {@code expectedId} is the only one of {@code foundIds}. */
    public static void checkInstanceIds(String expectedId, Set<String> foundIds) {
        if (!foundIds.equals(Set.of(expectedId))) {
            throw new IllegalStateException("expected instanceId=%s, found %s"
                    .formatted(expectedId, foundIds.isEmpty() ? "none" : String.join(", ", foundIds)));
        }
    }
}
