package io.fencelog.s3;

import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A parsed {@code s3://BUCKET/PREFIX}. As for the AWS command line, the prefix is literal text without escapes.
 *
 * @param keyPrefix empty, or ends with one slash
 */
record S3Location(String bucket, String keyPrefix) {
    private static final Pattern SYNTAX =
            Pattern.compile("(?i:s3)://([A-Za-z0-9][A-Za-z0-9._-]{1,253}[A-Za-z0-9])(?:/+(\\P{Cntrl}*?)/*)?");

    /** S3 allows keys of 1,024 bytes, and the longest name of a backup file has under 200. */
    private static final int MAX_PREFIX_BYTES = 800;

    /** Throws {@link IllegalArgumentException} with the cause if {@code text} is no such location. */
    static S3Location parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("location=" + text + " does not have the form s3://BUCKET/PREFIX");
        }
        String prefix = matcher.group(2) == null ? "" : matcher.group(2);
        if (prefix.getBytes(StandardCharsets.UTF_8).length > MAX_PREFIX_BYTES) {
            throw new IllegalArgumentException("the PREFIX of an S3 location exceeds " + MAX_PREFIX_BYTES + " bytes");
        }
        if (("/" + prefix + "/").matches(".*/\\.\\.?/.*")) {
            throw new IllegalArgumentException("location=" + text + " has . or .. in its PREFIX");
        }
        if (!prefix.equals(prefix.stripTrailing())) {
            throw new IllegalArgumentException("location=\"" + text + "\" has a space at the end of its PREFIX");
        }
        return new S3Location(matcher.group(1), prefix.isEmpty() ? "" : prefix + "/");
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + keyPrefix;
    }
}
