package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaHost;
import io.fencelog.replica.core.StateGrowth;
import io.fencelog.replica.state.ClientIdCounts;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Refuses the commands of one shard that would add state for which some node has no room. */
public final class GrowthFilter {
    /** With a smaller share of the quota, one shard's count varies too much, and all replicas of the node are counted. */
    private static final int MIN_SAMPLE_ID_COUNT = 256;

    private final ReplicaCore replica;
    private final ReplicaHost host;

    public GrowthFilter(ReplicaCore replica, ReplicaHost host) {
        this.replica = replica;
        this.host = host;
    }

    /** A grant that cannot succeed adds nothing, and may be the retry of one that did. */
    Reply.@Nullable Failure findRefusal(Command.GrantEpoch grant) {
        if (replica.getState().getGrantedEpoch(grant.clientId()) > grant.expectedEpoch()) {
            return null;
        }
        String refusal = host.findStateRefusal(
                replica, grant.expectedEpoch() == 0 ? StateGrowth.NEW_CLIENT_ID : StateGrowth.NEW_EPOCH);
        if (refusal == null && grant.expectedEpoch() == 0) {
            refusal = findQuotaRefusal(grant.clientId());
        }
        return refusal == null ? null : new Reply.Failure(ErrorCode.STATE_FULL, refusal);
    }

    private @Nullable String findQuotaRefusal(String clientId) {
        String identity = ClientIdCounts.getIdentity(clientId);
        long quota = host.getClientIdQuota();
        boolean isDotless = !clientId.contains(".");
        // With TLS, only an admin can take a second ID without a dot, or one with another identity's name before it.
        if (host.usesTls() && isDotless && estimateClusterCount(ClientIdCounts::getDotlessCount) < quota) {
            return null;
        }
        boolean sharesQuota = host.usesTls() ? isDotless : ClientIdCounts.isUnnamed(clientId);
        long sharedCount = estimateClusterCount(
                host.usesTls() ? ClientIdCounts::getDotlessCount : ClientIdCounts::getUnnamedCount);
        String cause;
        if (estimateClusterCount(counts -> counts.getCount(identity)) >= quota) {
            cause = "identity=\"" + identity + "\" has reached its quota of about " + quota + " client IDs";
        } else if (sharesQuota && sharedCount >= quota * 3 / 2) {
            // Random IDs have many identities, and evade the quota of each.
            cause = "new client IDs need the form NAME.NUMBER, because there are about " + quota * 3 / 2
                    + (host.usesTls() ? " without a dot" : " without a dot or with a generated NAME");
        } else {
            return null;
        }
        return cause
                + ", which are never deleted; reuse one client ID per process, and identify payments with idempotency keys";
    }

    /** A hash spreads client IDs evenly over their home shards, so this shard is a sample of all, if its share of the quota is large. */
    private long estimateClusterCount(ToLongFunction<ClientIdCounts> counter) {
        long shardCount = host.getMetadata().shardCount();
        List<? extends ReplicaCore> sample = host.getClientIdQuota() >= MIN_SAMPLE_ID_COUNT * shardCount
                ? List.of(replica)
                : host.getReplicas().stream()
                        .filter(hosted -> hosted.getShard() != ClusterMetadata.METADATA_SHARD)
                        .toList();
        long sampleCount = sample.stream()
                .mapToLong(sampled ->
                        counter.applyAsLong(sampled.getState().getSessionUsage().getClientIdCounts()))
                .sum();
        return sampleCount * shardCount / Math.max(1, sample.size());
    }

    /**
     * Names the first run of refused records, so that the client can send the others again.
     *
     * @param acceptedCount the leading records that an earlier attempt has put into the log
     */
    Reply.@Nullable Failure findRefusal(
            Command.Append append,
            int recordCount,
            int acceptedCount,
            DestinationChecks.@Nullable Refusal destinationRefusal) {
        String refusalOfAll = host.findStateRefusal(replica, StateGrowth.ANY_RECORD);
        String refusal =
                refusalOfAll == null ? host.findStateRefusal(replica, StateGrowth.GROWING_RECORD) : refusalOfAll;
        if (refusal == null && destinationRefusal == null) {
            return null;
        }
        BitSet refused = refusal == null ? new BitSet() : replica.getState().findGrowingRecords(append.batch());
        if (refusalOfAll != null) {
            refused.set(0, recordCount);
        }
        if (destinationRefusal != null) {
            refused.or(destinationRefusal.indexes());
        }
        int firstIndex = refused.nextSetBit(acceptedCount);
        if (firstIndex < 0) {
            return null;
        }
        String reason =
                destinationRefusal != null && destinationRefusal.indexes().get(firstIndex)
                        ? destinationRefusal.reason()
                        : Objects.requireNonNull(refusal);
        return Reply.Failure.ofStateFull(reason, firstIndex, recordCount - refused.nextClearBit(firstIndex));
    }

    public Reply findGrowingMessages(Request.CheckGrowth check) {
        return host.findStateRefusal(replica, StateGrowth.GROWING_RECORD) == null
                ? new Reply.Done()
                : new Reply.Value(
                        replica.getState().findGrowingRecords(check.batch()).toByteArray());
    }
}
