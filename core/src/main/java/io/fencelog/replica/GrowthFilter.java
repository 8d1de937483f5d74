package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.BitSet;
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
        return refusal == null ? null : new Reply.Failure(ErrorCode.STATE_FULL, refusal);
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
        if (refusal == null) {
            return destinationRefusal == null
                    ? null
                    : createFailure(
                            destinationRefusal.reason(), destinationRefusal.indexes(), recordCount, acceptedCount);
        }
        BitSet refused = replica.getState().findGrowingRecords(append.batch());
        if (destinationRefusal != null) {
            refused.or(destinationRefusal.indexes());
        }
        if (refusalOfAll != null) {
            refused.set(0, recordCount);
        }
        return createFailure(refusal, refused, recordCount, acceptedCount);
    }

    Reply findGrowingMessages(Request.CheckGrowth check) {
        return host.findStateRefusal(replica, StateGrowth.GROWING_RECORD) == null
                ? new Reply.Done()
                : new Reply.Value(
                        replica.getState().findGrowingRecords(check.batch()).toByteArray());
    }

    private static Reply.@Nullable Failure createFailure(
            String refusal, BitSet refused, int recordCount, int acceptedCount) {
        int firstIndex = refused.nextSetBit(acceptedCount);
        return firstIndex < 0
                ? null
                : Reply.Failure.ofStateFull(refusal, firstIndex, recordCount - refused.nextClearBit(firstIndex));
    }
}
