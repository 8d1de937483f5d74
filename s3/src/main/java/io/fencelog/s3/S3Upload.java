package io.fencelog.s3;

import io.fencelog.storage.objects.ObjectWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Collects an object in an unlinked temporary file, because an upload needs the name first. Each part carries the MD5 of the bytes
 * as they were appended, so the server refuses one that the temporary file or the network has damaged.
 */
final class S3Upload implements ObjectWriter {
    private static final int MAX_PART_COUNT = 10_000;
    private static final int PRECONDITION_FAILED = 412;
    private static final int CONFLICT = 409;
    private static final int MAX_CONFLICTS = 5;

    private final S3Client client;
    private final S3Location location;
    private final int partBytes;
    private final MessageDigest partDigest = createDigest();
    private final List<String> encodedDigests = new ArrayList<>();
    private final FileChannel file;
    private long objectBytes;

    S3Upload(S3Client client, S3Location location, int partBytes) throws IOException {
        this.client = client;
        this.location = location;
        this.partBytes = partBytes;
        file = FileChannel.open(
                Files.createTempFile("fencelog-upload-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public void appendBytes(ByteBuffer bytes) throws IOException {
        if (objectBytes + bytes.remaining() > (long) MAX_PART_COUNT * partBytes) {
            throw new IOException("an object exceeds %d parts of %d bytes".formatted(MAX_PART_COUNT, partBytes));
        }
        while (bytes.hasRemaining()) {
            if (objectBytes == (encodedDigests.size() + 1L) * partBytes) {
                finishPart();
            }
            int length = (int) Math.min(bytes.remaining(), partBytes - objectBytes % partBytes);
            ByteBuffer slice = bytes.slice(bytes.position(), length);
            partDigest.update(slice.duplicate());
            while (slice.hasRemaining()) {
                objectBytes += file.write(slice);
            }
            bytes.position(bytes.position() + length);
        }
    }

    @Override
    public void publish(String name) throws IOException {
        finishPart();
        S3Requests.send("write " + location + name, () -> uploadObject(name, null));
    }

    @Override
    public boolean publishIfAbsent(String name) throws IOException {
        finishPart();
        return S3Requests.send("create " + location + name, () -> {
            for (int conflictCount = 1; ; conflictCount++) {
                try {
                    uploadObject(name, "*");
                    return true;
                } catch (S3Exception e) {
                    if (e.statusCode() == PRECONDITION_FAILED) {
                        return false;
                    }
                    // S3 asks for a retry after a concurrent request for the same key.
                    if (e.statusCode() != CONFLICT || conflictCount == MAX_CONFLICTS) {
                        throw e;
                    }
                }
            }
        });
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void finishPart() {
        encodedDigests.add(Base64.getEncoder().encodeToString(partDigest.digest()));
    }

    private Object uploadObject(String name, @Nullable String ifNoneMatch) {
        String key = location.keyPrefix() + name;
        if (encodedDigests.size() > 1) {
            return uploadParts(key, ifNoneMatch);
        }
        return client.putObject(
                request -> request.bucket(location.bucket())
                        .key(key)
                        .ifNoneMatch(ifNoneMatch)
                        .contentMD5(encodedDigests.get(0))
                        .overrideConfiguration(S3Requests.allowTimeFor(objectBytes)),
                createBody(0));
    }

    private Object uploadParts(String key, @Nullable String ifNoneMatch) {
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(location.bucket()).key(key))
                .uploadId();
        try {
            List<CompletedPart> parts = new ArrayList<>();
            while (parts.size() < encodedDigests.size()) {
                parts.add(uploadPart(key, uploadId, parts.size()));
            }
            return client.completeMultipartUpload(request -> request.bucket(location.bucket())
                    .key(key)
                    .uploadId(uploadId)
                    .ifNoneMatch(ifNoneMatch)
                    .multipartUpload(upload -> upload.parts(parts))
                    .overrideConfiguration(S3Requests.allowTimeFor(partBytes)));
        } catch (SdkException e) {
            try {
                client.abortMultipartUpload(
                        request -> request.bucket(location.bucket()).key(key).uploadId(uploadId));
            } catch (SdkException abortFailure) {
                e.addSuppressed(abortFailure);
            }
            throw e;
        }
    }

    private CompletedPart uploadPart(String key, String uploadId, int partIndex) {
        String entityTag = client.uploadPart(
                        request -> request.bucket(location.bucket())
                                .key(key)
                                .uploadId(uploadId)
                                .partNumber(partIndex + 1)
                                .contentMD5(encodedDigests.get(partIndex))
                                .overrideConfiguration(S3Requests.allowTimeFor(partBytes)),
                        createBody(partIndex))
                .eTag();
        return CompletedPart.builder().partNumber(partIndex + 1).eTag(entityTag).build();
    }

    private RequestBody createBody(int partIndex) {
        long start = (long) partIndex * partBytes;
        long end = Math.min(objectBytes, start + partBytes);
        return RequestBody.fromContentProvider(
                () -> new PartStream(start, end), end - start, "application/octet-stream");
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has MD5", e);
        }
    }

    /** Each attempt of a request reads the part again. */
    private final class PartStream extends InputStream {
        private final long end;
        private long position;

        PartStream(long start, long end) {
            position = start;
            this.end = end;
        }

        @Override
        public int read() throws IOException {
            byte[] single = new byte[1];
            return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
        }

        @Override
        public int read(byte[] destination, int offset, int maxBytes) throws IOException {
            if (position == end) {
                return -1;
            }
            int length =
                    file.read(ByteBuffer.wrap(destination, offset, (int) Math.min(maxBytes, end - position)), position);
            position += Math.max(0, length);
            return length;
        }
    }
}
