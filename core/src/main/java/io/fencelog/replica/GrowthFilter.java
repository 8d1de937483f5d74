package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.state.ClientIdCounts;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Refuses the commands of one shard that would add state for which some node has no room. */
final class GrowthFilter {
    private final Replica replica;
    private final ReplicaHost host;

    GrowthFilter(Replica replica, ReplicaHost host) {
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

    /** A hash spreads client IDs evenly over their home shards, so each shard enforces its share of the quota. */
    private @Nullable String findQuotaRefusal(String clientId) {
        ClientIdCounts counts = replica.getState().getClientIdCounts();
        String identity = ClientIdCounts.getIdentity(clientId);
        int shardCount = host.getMetadata().shardCount();
        long quota = host.getClientIdQuota();
        boolean isDotless = !clientId.contains(".");
        // With TLS, only an admin can take a second ID without a dot, or one with another identity's name before it.
        if (host.usesTls() && isDotless && counts.getDotlessCount() * shardCount < quota) {
            return null;
        }
        boolean sharesQuota = host.usesTls() ? isDotless : ClientIdCounts.isUnnamed(clientId);
        long sharedCount = host.usesTls() ? counts.getDotlessCount() : counts.getUnnamedCount();
        String cause;
        if (counts.getCount(identity) * shardCount >= quota) {
            cause = "identity=\"" + identity + "\" has reached its quota of about " + quota + " client IDs";
        } else if (sharesQuota && sharedCount * shardCount >= quota * 3 / 2) {
            // Random IDs have many identities, and evade the quota of each.
            cause = "new client IDs need the form NAME.NUMBER, because there are about " + quota * 3 / 2
                    + (host.usesTls() ? " without a dot" : " without a dot or with a generated NAME");
        } else {
            return null;
        }
        return cause
                + ", which are never deleted; reuse one client ID per process, and identify payments with idempotency keys";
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

    Reply findGrowingMessages(Request.CheckGrowth check) {
        return host.findStateRefusal(replica, StateGrowth.GROWING_RECORD) == null
                ? new Reply.Done()
                : new Reply.Value(
                        replica.getState().findGrowingRecords(check.batch()).toByteArray());
    }
}
