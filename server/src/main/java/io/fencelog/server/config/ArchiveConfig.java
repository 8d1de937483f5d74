package io.fencelog.server.config;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where nodes read trimmed records. Each location is an absolute path or {@code s3://BUCKET/PREFIX}.
 *
 * @param location the backup directory of this cluster, whose checkpoint every trim needs
 * @param sourceLocations those of the clusters from which this one was restored
 */
public record ArchiveConfig(String location, List<String> sourceLocations, boolean usesS3PathStyle) {
    public ArchiveConfig {
        sourceLocations = List.copyOf(sourceLocations);
    }

    public List<String> getAllLocations() {
        return Stream.concat(Stream.of(location), sourceLocations.stream()).toList();
    }
}
