package io.fencelog.s3;

import io.fencelog.storage.objects.StoreRefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The timeouts and errors that all requests share. The SDK retries each request. */
final class S3Requests {
    static final Duration BASE_TIMEOUT = Duration.ofSeconds(30);

    /** A socket has no timeout for writes, so an upload gets one by its size. */
    private static final int MIN_BYTES_PER_SECOND = 64 << 10;

    private static final Set<Integer> REFUSING_STATUS_CODES = Set.of(301, 400, 401, 403, 404, 405, 501);

    private S3Requests() {}

    static Consumer<AwsRequestOverrideConfiguration.Builder> allowTimeFor(long transferredBytes) {
        return request ->
                request.apiCallAttemptTimeout(BASE_TIMEOUT.plusSeconds(transferredBytes / MIN_BYTES_PER_SECOND));
    }

    /** Runs {@code request}, and converts its failure to an {@link IOException} that names {@code action}. */
    static <T> T send(String action, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException e) {
            String message = "cannot " + action + ": " + e.getMessage();
            throw isRefusal(e) ? new StoreRefusedException(message, e) : new IOException(message, e);
        }
    }

    static boolean hasErrorCode(S3Exception failure, String errorCode) {
        return failure.awsErrorDetails() != null
                && errorCode.equals(failure.awsErrorDetails().errorCode());
    }

    /** A failure that neither the server nor the network caused comes from the settings, such as missing credentials. */
    private static boolean isRefusal(SdkException failure) {
        if (failure instanceof S3Exception reply) {
            return REFUSING_STATUS_CODES.contains(reply.statusCode()) && !hasErrorCode(reply, "RequestTimeout");
        }
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .noneMatch(cause -> cause instanceof IOException || cause instanceof ApiCallAttemptTimeoutException);
    }
}
