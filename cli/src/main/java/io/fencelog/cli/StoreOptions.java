package io.fencelog.cli;

import io.fencelog.s3.S3Location;
import io.fencelog.s3.S3Store;
import io.fencelog.storage.objects.DirectoryStore;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** Opens a backup directory, which is a path or an S3 location. */
final class StoreOptions {
    static final String LABEL = "BACKUP_DIRECTORY";
    static final String DESCRIPTION = "A path, or s3://BUCKET/PREFIX.";

    /** A mistyped URL must not become a local directory, which the loss of this machine would take with it. */
    private static final Pattern URL_START = Pattern.compile("\\s*(?:[A-Za-z][A-Za-z0-9+.-]*://|[sS]3:)");

    @Option(
            names = "--s3-path-style",
            description = "Puts the bucket into the path of S3 requests, as many stores other than AWS require.")
    boolean usesPathStyle;

    ObjectStore openStore(String location) throws IOException {
        if (!URL_START.matcher(location).lookingAt()) {
            return new DirectoryStore(Path.of(location));
        }
        try {
            return S3Store.open(S3Location.parse(location), usesPathStyle);
        } catch (IllegalArgumentException e) {
            throw new UsageException(e.getMessage());
        }
    }
}
