package io.fencelog.storage.objects;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Opens the store at a location, which is a path or a URL. */
@FunctionalInterface
public interface StoreOpener {
    /** For programs without the AWS SDK. */
    StoreOpener DIRECTORIES = (location, usesS3PathStyle) -> {
        if (isUrl(location)) {
            throw new IllegalArgumentException("location=" + location + " needs the fencelog command; use a directory");
        }
        return new DirectoryStore(Path.of(location));
    };

    /** Throws {@link IllegalArgumentException} if {@code location} is malformed. Sends no request. */
    ObjectStore openStore(String location, boolean usesS3PathStyle) throws IOException;

    /** Includes mistyped URLs and a bucket's ARN, which must not become a local directory that is lost with its machine. */
    static boolean isUrl(String location) {
        return Pattern.matches("(?s)\\s*(?:[A-Za-z][A-Za-z0-9+.-]*://|[sS]3:|arn:aws).*", location);
    }
}
