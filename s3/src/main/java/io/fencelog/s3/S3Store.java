package io.fencelog.s3;

import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.ObjectWriter;
import io.fencelog.storage.objects.StoreRefusedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects directly under one prefix of an S3 bucket. */
final class S3Store implements ObjectStore {
    /** S3 allows 10,000 parts of 5 MiB to 5 GiB, so an object may have 625 GiB. */
    private static final int PART_BYTES = 64 << 20;

    private static final int MAX_DELETIONS_PER_REQUEST = 1000;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");
    private static final String PROBE_NAME = "write-probe";

    private final S3Client client;
    private final S3Location location;
    private final int partBytes;

    S3Store(S3ClientBuilder builder, S3Location location, int partBytes) throws IOException {
        this.location = location;
        this.partBytes = partBytes;
        // Uploads carry Content-MD5, which other stores support too. A backup file has its own checksum for reads.
        client = S3Requests.send(
                "configure the client for " + location,
                () -> builder.requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                        .overrideConfiguration(settings -> settings.apiCallAttemptTimeout(S3Requests.BASE_TIMEOUT))
                        .build());
    }

    /** Credentials, region and endpoint come from the SDK's standard sources. */
    static ObjectStore open(S3Location location, boolean usesPathStyle) throws IOException {
        return new S3Store(S3Client.builder().forcePathStyle(usesPathStyle), location, PART_BYTES);
    }

    @Override
    public void visitNames(List<String> prefixes, Consumer<String> visitor) throws IOException {
        for (String prefix : prefixes) {
            ListObjectsV2Request request = ListObjectsV2Request.builder()
                    .bucket(location.bucket())
                    .prefix(location.keyPrefix() + prefix)
                    .delimiter("/")
                    .build();
            S3Requests.send("list " + location, () -> {
                for (S3Object object : client.listObjectsV2Paginator(request).contents()) {
                    String name = object.key().substring(location.keyPrefix().length());
                    // A console creates an object with the name of the prefix itself.
                    if (!name.isEmpty() && !name.equals(PROBE_NAME)) {
                        visitor.accept(name);
                    }
                }
                return request;
            });
        }
    }

    @Override
    public @Nullable Range readRange(String name, long position, int maxBytes) throws IOException {
        String action = "read " + location + name;
        ResponseBytes<GetObjectResponse> reply;
        try {
            reply = S3Requests.send(
                    action,
                    () -> client.getObjectAsBytes(request -> request.bucket(location.bucket())
                            .key(location.keyPrefix() + name)
                            .range("bytes=" + position + "-" + (position + maxBytes - 1))
                            .overrideConfiguration(S3Requests.allowTimeFor(maxBytes))));
        } catch (IOException e) {
            if (e.getCause() instanceof NoSuchKeyException) {
                return null;
            }
            if (e.getCause() instanceof S3Exception refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
                return new Range(new byte[0], position);
            }
            throw e;
        }
        String contentRange = reply.response().contentRange();
        Matcher matcher = CONTENT_RANGE.matcher(String.valueOf(contentRange));
        if (!matcher.matches() || Long.parseLong(matcher.group(1)) != position) {
            throw new IOException("cannot %s: the reply has Content-Range=%s, expected position=%d"
                    .formatted(action, contentRange, position));
        }
        return new Range(reply.asByteArrayUnsafe(), Long.parseLong(matcher.group(2)));
    }

    @Override
    public ObjectWriter startObject(String label) throws IOException {
        return new S3Upload(client, location, partBytes);
    }

    @Override
    public void deleteObjects(List<String> names) throws IOException {
        for (int index = 0; index < names.size(); index += MAX_DELETIONS_PER_REQUEST) {
            List<ObjectIdentifier> objects =
                    names.subList(index, Math.min(names.size(), index + MAX_DELETIONS_PER_REQUEST)).stream()
                            .map(name -> ObjectIdentifier.builder()
                                    .key(location.keyPrefix() + name)
                                    .build())
                            .toList();
            String action = "delete objects of " + location;
            // The request succeeds even if every deletion fails.
            List<S3Error> errors = S3Requests.send(
                    action,
                    () -> client.deleteObjects(request -> request.bucket(location.bucket())
                                    .delete(deletion ->
                                            deletion.objects(objects).quiet(true)))
                            .errors());
            if (!errors.isEmpty()) {
                throw new IOException("cannot %s: %d deletions failed, the first with %s"
                        .formatted(action, errors.size(), errors.get(0)));
            }
        }
    }

    @Override
    public boolean hasLocks() {
        return false;
    }

    @Override
    public Closeable acquireLock(Role role) {
        return () -> {};
    }

    /** Some stores accept both headers and ignore them, which would let two writers or a damaged upload pass. */
    @Override
    public void prepareWrites(boolean isEmpty) throws IOException {
        // The probe stays, so only the first writer of a location needs the second attempt.
        boolean wasAbsent = createProbe();
        if (wasAbsent && createProbe()) {
            throw createUnsafeStoreFailure("If-None-Match");
        }
        String wrongDigest = Base64.getEncoder().encodeToString(new byte[16]);
        boolean acceptsDamage = S3Requests.send("write " + location + PROBE_NAME, () -> {
            try {
                client.putObject(
                        request -> request.bucket(location.bucket())
                                .key(location.keyPrefix() + PROBE_NAME)
                                .contentMD5(wrongDigest),
                        RequestBody.fromBytes(new byte[1]));
                return true;
            } catch (S3Exception e) {
                if (S3Requests.hasErrorCode(e, "BadDigest") || S3Requests.hasErrorCode(e, "InvalidDigest")) {
                    return false;
                }
                throw e;
            }
        });
        if (acceptsDamage) {
            throw createUnsafeStoreFailure("Content-MD5");
        }
    }

    private boolean createProbe() throws IOException {
        try (ObjectWriter probe = startObject("probe")) {
            probe.appendBytes(ByteBuffer.allocate(1));
            return probe.publishIfAbsent(PROBE_NAME);
        }
    }

    private StoreRefusedException createUnsafeStoreFailure(String header) {
        return new StoreRefusedException(
                "the server of %s ignores the header %s, which backups need; use another store"
                        .formatted(location, header),
                null);
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return location.toString();
    }
}
