package io.fencelog.replica.serve;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;

/** Checks the fields of requests before they reach the log, where a malformed one would affect every replica. */
public final class RequestValidator {
    private static final int MAX_WAIT_MILLIS = 60_000;

    private final int shard;
    private final int shardCount;
    private final RecordBatch batch = new RecordBatch();

    public RequestValidator(int shard, int shardCount) {
        this.shard = shard;
        this.shardCount = shardCount;
    }

    /** Throws {@link IllegalArgumentException} with the invalid field, its value and the limit. */
    public void checkRequest(Request request) {
        if (!isAccepted(request)) {
            throw new IllegalArgumentException(
                    "shard=" + shard + " accepts no " + request.getClass().getSimpleName() + " request");
        }
        if (request instanceof Command command) {
            command.checkFields();
        }
        SessionId reader = request instanceof Request.SessionRead read ? read.session() : null;
        if (reader != null) {
            Limits.checkName("clientId", reader.clientId());
            Limits.checkRange("epoch", reader.epoch(), 1, RequestId.MAX_NUMBER);
            checkClientEpoch(reader.epoch());
        }
        if (request instanceof Command.Append append) {
            checkKeys(append.batch());
        } else if (request instanceof Request.Read read) {
            Limits.checkRange("fromOffset", read.fromOffset(), 0, Long.MAX_VALUE);
            Limits.checkRange("maxRecords", read.maxRecords(), 1, Integer.MAX_VALUE);
            Limits.checkRange("maxBytes", read.maxBytes(), 1, Integer.MAX_VALUE);
            Limits.checkRange("waitMillis", read.waitMillis(), 0, MAX_WAIT_MILLIS);
            Generation.checkRange(read.generation());
        } else if (request instanceof Request.ReadRecords read) {
            read.checkFields();
        } else if (request instanceof Command.Resolve resolve
                && resolve.session().isMessageStream()) {
            checkStream(resolve.session());
        } else if (request instanceof Command.Resolve resolve && resolve.key() != null) {
            checkKeyShard(resolve.key());
        } else if (request instanceof Request.LookUpKey lookup) {
            KeyId.checkSession(lookup.session());
            if (lookup.key() != null) {
                lookup.key().checkId(lookup.session(), lookup.sequence());
                checkKeyShard(lookup.key());
            }
        } else if (request instanceof Command.ReconcileKeys reconciliation) {
            Limits.checkRange("abandonedCount", reconciliation.abandonedCount(), 0, 0);
        } else if (request instanceof Command.Open open) {
            checkClientEpoch(open.session().epoch());
        } else if (request instanceof Command.Close close) {
            checkClientEpoch(close.session().epoch());
        } else if (request instanceof Request.AwaitDelivery delivery) {
            Limits.checkRange("destinationShard", delivery.destinationShard(), 0, shardCount - 1L);
            Limits.checkRange("pairNumber", delivery.pairNumber(), 1, RequestId.MAX_NUMBER);
            Limits.checkRange("generation", delivery.generation(), Generation.UNSPECIFIED, Generation.MAX);
        } else if (request instanceof Request.DescribePair pair) {
            Limits.checkRange("otherShard", pair.otherShard(), 0, shardCount - 1L);
        } else if (request instanceof Request.AwaitReceipt receipt) {
            checkRequest(receipt.toResolve());
        } else if (request instanceof Request.CheckGrowth check) {
            new Command.Append(check.batch()).checkFields();
        } else if (request instanceof Command.GrantEpoch grant) {
            checkHomeShard(grant.clientId());
        } else if (request instanceof Request.GetEpoch get) {
            Limits.checkName("clientId", get.clientId());
        } else if (request instanceof Command.Administer administer) {
            Limits.checkRange("change length", administer.change().length, 1, Limits.MAX_PAYLOAD_BYTES);
        }
    }

    /** Throws {@link IllegalArgumentException} unless a {@link Request.Replay} may hold {@code request}. */
    public static void checkReplayable(Request request) {
        if (!request.settlesKey() || request instanceof KeyedAppends) {
            throw new IllegalArgumentException("a replay needs one append or Resolve with an idempotency key");
        }
    }

    /** Returns whether the record key of a keyed {@code append} with valid fields belongs to this shard. */
    boolean hasOwnRecordKey(Command.Append append) {
        batch.wrap(append.batch(), 0).next();
        return getRecordShard() == shard;
    }

    private int getRecordShard() {
        return Sharding.getShard(batch.getArray(), batch.getKeyIndex(), batch.getKeyLength(), shardCount);
    }

    private boolean isAccepted(Request request) {
        if (!(request instanceof Command command)) {
            return shard != ClusterMetadata.METADATA_SHARD
                    || !(request instanceof Request.MessageRequest || request instanceof KeyedAppends);
        }
        return command.getType().getSender() != CommandType.Sender.LEADER
                && (shard == ClusterMetadata.METADATA_SHARD) == (request instanceof Command.Administer);
    }

    private void checkKeys(byte[] bytes) {
        batch.wrap(bytes, 0);
        if (!KeyedBatch.isKeyed(bytes)) {
            checkClientEpoch(batch.getEpoch());
        }
        while (batch.next()) {
            int keyShard = getRecordShard();
            if (keyShard != shard) {
                throw new IllegalArgumentException("the key of sequence=" + batch.getSequence() + " belongs to shard="
                        + keyShard + ", but the request names shard=" + shard);
            }
        }
    }

    /** Any other shard would take the key for an absent one. */
    private void checkKeyShard(IdempotencyKey key) {
        int keyShard = Sharding.getShard(key.recordKey(), shardCount);
        if (keyShard != shard) {
            throw new IllegalArgumentException("the record key of idempotencyKey=" + key.text() + " belongs to shard="
                    + keyShard + " of shards=" + shardCount + ", but the request names shard=" + shard);
        }
    }

    private void checkHomeShard(String clientId) {
        Limits.checkName("clientId", clientId);
        int homeShard = Sharding.getHomeShard(clientId, shardCount);
        if (homeShard != shard) {
            throw new IllegalArgumentException(
                    "clientId=" + clientId + " has its epochs on shard=" + homeShard + ", not on shard=" + shard);
        }
    }

    private static void checkClientEpoch(long epoch) {
        if (KeyId.isKeyEpoch(epoch)) {
            throw new IllegalArgumentException("epoch=" + epoch + " is reserved for idempotency keys");
        }
        if (MessageStream.isStreamEpoch(epoch)) {
            throw new IllegalArgumentException("epoch=" + epoch + " is reserved for messages between shards");
        }
    }

    private void checkStream(SessionId session) {
        if (!session.clientId().equals(MessageStream.CLIENT_ID)) {
            checkClientEpoch(session.epoch());
        }
        Limits.checkRange("sourceShard", MessageStream.ofEpoch(session.epoch()).sourceShard(), 0, shardCount - 1L);
    }
}
