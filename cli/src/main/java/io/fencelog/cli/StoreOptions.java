package io.fencelog.cli;

import io.fencelog.s3.StoreLocations;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import picocli.CommandLine.Option;

/** Opens a backup directory, which is a path or an S3 location. */
final class StoreOptions {
    static final String LABEL = "BACKUP_DIRECTORY";
    static final String DESCRIPTION = "A path, or s3://BUCKET/PREFIX.";

    @Option(
            names = "--s3-path-style",
            description = "Puts the bucket into the path of S3 requests, as many stores other than AWS require.")
    boolean usesPathStyle;

    ObjectStore openStore(String location) throws IOException {
        try {
            return StoreLocations.openStore(location, usesPathStyle);
        } catch (IllegalArgumentException e) {
            throw new UsageException(e.getMessage());
        }
    }
}
