package io.fencelog.protocol.admin;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.codec.MetadataCodec;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/** Reads and changes the cluster's metadata over any way of calling the metadata shard. */
public final class MetadataCalls {
    private static final int MAX_CHANGE_ATTEMPTS = 10;

    private final Function<Request, CompletableFuture<Reply.Value>> metadataShard;

    public MetadataCalls(Function<Request, CompletableFuture<Reply.Value>> metadataShard) {
        this.metadataShard = metadataShard;
    }

    /** Reads the metadata linearizably. */
    public CompletableFuture<ClusterMetadata> readMetadata() {
        return metadataShard
                .apply(new Request.Query(new byte[0]))
                .thenApply(value -> MetadataCodec.decode(value.bytes()));
    }

    /** Applies a change to the current version, and starts again if another change certainly came first. */
    public CompletableFuture<MetadataResult> applyChange(LongFunction<MetadataChange> changeForVersion) {
        return attemptChange(changeForVersion, MAX_CHANGE_ATTEMPTS);
    }

    /** Applies {@code change} only to its expected version. */
    public CompletableFuture<MetadataResult> sendChange(MetadataChange change) {
        return metadataShard
                .apply(new Command.Administer(change.encode()))
                .thenApply(value -> MetadataResult.decode(value.bytes()));
    }

    private CompletableFuture<MetadataResult> attemptChange(
            LongFunction<MetadataChange> changeForVersion, int remainingAttempts) {
        return readMetadata()
                .thenCompose(metadata -> sendChange(changeForVersion.apply(metadata.version()))
                        .thenCompose(
                                result -> isPrecededByAnotherChange(result, metadata.version()) && remainingAttempts > 1
                                        ? attemptChange(changeForVersion, remainingAttempts - 1)
                                        : CompletableFuture.completedFuture(result)));
    }

    /** Once the change at {@code expectedVersion} is no longer retained, it may have been this call's own first attempt. */
    private static boolean isPrecededByAnotherChange(MetadataResult result, long expectedVersion) {
        return result.status() == MetadataResult.Status.CONFLICT
                && result.version() - expectedVersion <= MetadataChange.RETAINED_CHANGE_COUNT;
    }
}
