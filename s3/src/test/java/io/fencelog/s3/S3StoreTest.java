package io.fencelog.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.ObjectWriter;
import io.fencelog.storage.objects.StoreRefusedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Runs against the server of {@code .ci/s3-server}, through an HTTP client that can replace or lose its replies. */
@EnabledIfSystemProperty(named = "fencelog.s3Port", matches = "\\d+")
@Timeout(180)
class S3StoreTest {
    private static final String BUCKET = "store-test-" + UUID.randomUUID();
    private static final String KEY = "fencelog-test";
    private static final int PART_BYTES = 5 << 20;

    private final S3Location location = S3Location.parse("s3://" + BUCKET + "/Zürich 100%+/" + UUID.randomUUID());
    private final SdkHttpClient httpClient = Apache5HttpClient.create();
    private volatile Interceptor interceptor = (request, server) -> server.call();
    private S3Store store;

    @FunctionalInterface
    private interface Interceptor {
        HttpExecuteResponse handleRequest(HttpExecuteRequest request, ExecutableHttpRequest server) throws IOException;
    }

    @BeforeAll
    static void createBucket() {
        try (S3Client client = createBuilder(KEY).build()) {
            client.createBucket(request -> request.bucket(BUCKET));
        }
    }

    @BeforeEach
    void openStore() throws IOException {
        store = new S3Store(createBuilder(KEY).httpClient(new InterceptedClient()), location, PART_BYTES);
        store.prepareWrites(true);
    }

    @AfterEach
    void closeStore() {
        store.close();
        httpClient.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, PART_BYTES, PART_BYTES + 1, 2 * PART_BYTES + 77})
    void readsRangesOfWhatItWrote(int objectBytes) throws IOException {
        byte[] bytes = new byte[objectBytes];
        new Random(objectBytes).nextBytes(bytes);
        try (ObjectWriter writer = store.startObject("test")) {
            for (int position = 0; position < objectBytes; position += 999_983) {
                writer.appendBytes(ByteBuffer.wrap(bytes, position, Math.min(999_983, objectBytes - position)));
            }
            writer.publish("object");
        }

        assertThat(store.readRange("object", 0, objectBytes + 9).bytes()).isEqualTo(bytes);
        ObjectStore.Range last = store.readRange("object", objectBytes - 1, 100);
        assertThat(last.bytes()).isEqualTo(Arrays.copyOfRange(bytes, objectBytes - 1, objectBytes));
        assertThat(last.objectBytes()).isEqualTo(objectBytes);
        assertThat(store.readRange("other", 0, 1)).isNull();
    }

    @Test
    void listsAndDeletesMoreThanOnePageAndOnlyItsOwnObjects() throws Exception {
        List<String> names =
                IntStream.range(0, 1100).mapToObj(index -> "tail_" + index).toList();
        runConcurrently(names.stream()
                .<Callable<Boolean>>map(name -> () -> createObject(name, 1))
                .toList());
        try (S3Client client = createBuilder(KEY).build()) {
            for (String key : List.of(
                    location.keyPrefix() + "tail_nested/a", location.keyPrefix().replaceAll("/$", "-other/tail_1"))) {
                client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString("other"));
            }
        }
        createObject("state_1", 1);

        assertThat(store.listNames(List.of("tail_"))).containsExactlyInAnyOrderElementsOf(names);
        store.deleteObjects(names);
        store.deleteObjects(List.of("missing"));
        assertThat(store.listNames(List.of(""))).containsExactly("state_1");
    }

    @Test
    void oneOfConcurrentConditionalWritesSucceeds() throws Exception {
        for (int round = 0; round < 6; round++) {
            String name = "manifest_" + round;
            List<Boolean> results = runConcurrently(IntStream.rangeClosed(1, 8)
                    .<Callable<Boolean>>mapToObj(size -> () -> createObject(name, size))
                    .toList());

            assertThat(results).containsOnlyOnce(true);
            assertThat(store.readRange(name, 0, 100).objectBytes()).isEqualTo(results.indexOf(true) + 1);
        }
    }

    @Test
    void lostReplyOfAConditionalWriteLeavesTheObject() throws IOException {
        AtomicBoolean isFirst = new AtomicBoolean(true);
        interceptor = (request, server) -> {
            HttpExecuteResponse response = server.call();
            if (isFirst.getAndSet(false)) {
                throw new IOException("the reply is lost");
            }
            return response;
        };

        assertThat(createObject("manifest_1", 3)).isFalse();
        assertThat(store.readRange("manifest_1", 0, 9).bytes()).hasSize(3);
    }

    @Test
    void repeatsAConditionalWriteAfterAConflict() throws IOException {
        AtomicBoolean isFirst = new AtomicBoolean(true);
        interceptor = (request, server) ->
                isFirst.getAndSet(false) ? createError(409, "ConditionalRequestConflict") : server.call();

        assertThat(createObject("manifest_1", 3)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 503, 507})
    void failingOrFullServerIsNoRefusal(int statusCode) throws IOException {
        interceptor = (request, server) -> createError(statusCode, "SlowDown");

        assertThatThrownBy(() -> createObject("object", 1)).isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.readRange("object", 0, 1)).isExactlyInstanceOf(IOException.class);
    }

    @Test
    void failedPartLeavesNeitherObjectNorUpload() throws IOException {
        interceptor = (request, server) -> request.httpRequest()
                        .firstMatchingRawQueryParameter("partNumber")
                        .equals(Optional.of("2"))
                ? createError(403, "QuotaExceeded")
                : server.call();

        assertThatThrownBy(() -> createObject("object", PART_BYTES + 1)).hasMessageContaining("QuotaExceeded");
        assertThat(store.listNames(List.of(""))).isEmpty();
        try (S3Client client = createBuilder(KEY).build()) {
            assertThat(client.listMultipartUploads(request -> request.bucket(BUCKET))
                            .uploads())
                    .isEmpty();
        }
    }

    @Test
    void reportsDeletionsThatFailWithinASuccessfulReply() {
        interceptor = (request, server) -> createReply(
                200, "<DeleteResult><Error><Key>object</Key><Code>AccessDenied</Code></Error></DeleteResult>");

        assertThatThrownBy(() -> store.deleteObjects(List.of("object"))).hasMessageContaining("AccessDenied");
    }

    @ParameterizedTest
    @ValueSource(strings = {"If-None-Match", "Content-MD5"})
    void refusesAServerThatIgnoresAHeader(String header) {
        interceptor = (request, server) -> {
            boolean isConditional =
                    request.httpRequest().firstMatchingHeader("If-None-Match").isPresent();
            return request.httpRequest().method() == SdkHttpMethod.PUT
                            && isConditional == header.equals("If-None-Match")
                    ? createReply(200, "")
                    : server.call();
        };

        assertThatThrownBy(() -> store.prepareWrites(false))
                .isInstanceOf(StoreRefusedException.class)
                .hasMessageContaining("ignores the header " + header);
    }

    @Test
    void refusesAReplyThatIgnoresTheRange() {
        interceptor = (request, server) -> createReply(200, "the whole object");

        assertThatThrownBy(() -> store.readRange("object", 4, 5)).hasMessageContaining("Content-Range");
    }

    @Test
    void missingBucketAndWrongSecretAreRefusalsAndNotAbsence() throws IOException {
        try (S3Store missing = new S3Store(createBuilder(KEY), S3Location.parse("s3://missing-bucket/a"), PART_BYTES);
                S3Store forbidden = new S3Store(createBuilder("wrong-secret"), location, PART_BYTES)) {
            for (S3Store refusing : List.of(missing, forbidden)) {
                assertThatThrownBy(() -> refusing.listNames(List.of(""))).isInstanceOf(StoreRefusedException.class);
                assertThatThrownBy(() -> refusing.readRange("object", 0, 1)).isInstanceOf(StoreRefusedException.class);
            }
        }
    }

    private boolean createObject(String name, int objectBytes) throws IOException {
        try (ObjectWriter writer = store.startObject("test")) {
            writer.appendBytes(ByteBuffer.allocate(objectBytes));
            return writer.publishIfAbsent(name);
        }
    }

    private static List<Boolean> runConcurrently(List<Callable<Boolean>> tasks) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(8);
        try {
            List<Boolean> results = new ArrayList<>();
            for (Future<Boolean> result : executor.invokeAll(tasks)) {
                results.add(result.get());
            }
            return results;
        } finally {
            executor.shutdown();
        }
    }

    private static HttpExecuteResponse createError(int statusCode, String errorCode) {
        return createReply(
                statusCode, "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(errorCode, errorCode));
    }

    private static HttpExecuteResponse createReply(int statusCode, String body) {
        return HttpExecuteResponse.builder()
                .response(SdkHttpResponse.builder().statusCode(statusCode).build())
                .responseBody(
                        AbortableInputStream.create(new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8))))
                .build();
    }

    private static S3ClientBuilder createBuilder(String secretKey) {
        return S3Client.builder()
                .endpointOverride(URI.create("http://127.0.0.1:" + Integer.getInteger("fencelog.s3Port")))
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, secretKey)))
                .forcePathStyle(true);
    }

    private final class InterceptedClient implements SdkHttpClient {
        @Override
        public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
            ExecutableHttpRequest server = httpClient.prepareRequest(request);
            return new ExecutableHttpRequest() {
                @Override
                public HttpExecuteResponse call() throws IOException {
                    return interceptor.handleRequest(request, server);
                }

                @Override
                public void abort() {
                    server.abort();
                }
            };
        }

        @Override
        public void close() {}
    }
}
