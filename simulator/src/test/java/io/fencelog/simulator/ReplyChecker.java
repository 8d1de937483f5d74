package io.fencelog.simulator;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.LogRecord;
import io.fencelog.api.RequestId;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.codec.MetadataCodec;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Checks a node's reply to one call against what was committed between the call's arrival and the reply. */
final class ReplyChecker {
    private final CommittedLog log;
    private final RecordHistory history;
    private final Message.Call call;
    private final Coverage coverage;
    private final long arrivalEndOffset;
    private final long arrivalMetadataVersion;
    private final boolean wasKeySettled;

    ReplyChecker(CommittedLog log, Message.Call call, Coverage coverage) {
        this.log = log;
        this.call = call;
        this.coverage = coverage;
        history = log.getHistory();
        arrivalEndOffset = log.getVisibleEndOffset();
        arrivalMetadataVersion = isMetadataRead()
                ? MetadataCodec.decode(log.getState().query(new byte[0])).version()
                : 0;
        wasKeySettled = call.request() instanceof Request.LookUpKey lookup
                && history.isSettledBefore(createId(lookup.session(), lookup.sequence()), arrivalEndOffset);
    }

    void checkReply(Reply reply) {
        Request request = call.request();
        if (reply instanceof Reply.Failure failure) {
            checkFailure(failure);
        } else if (request instanceof Command.Append append) {
            checkAppend(new RecordBatch().wrap(append.batch(), 0), reply);
        } else if (request instanceof Command.Resolve resolve) {
            checkVerdicts(resolve.session(), resolve.firstSequence(), resolve.count(), (Reply.Verdicts) reply);
        } else if (request instanceof Request.LookUpKey lookup) {
            if (reply instanceof Reply.Verdicts verdicts) {
                checkVerdicts(lookup.session(), lookup.sequence(), 1, verdicts);
            } else {
                checkProperty("linearizable-read", !wasKeySettled, reply);
            }
        } else if (request instanceof Request.Read read) {
            checkRead(read, (Reply.Entries) reply);
        } else if (request instanceof Request.ReadRecords read) {
            history.checkChain(read, reply);
        } else if (isMetadataRead()) {
            long version = MetadataCodec.decode(((Reply.Value) reply).bytes()).version();
            checkProperty("linearizable-read", version >= arrivalMetadataVersion, reply);
        } else if (request instanceof Request.Query) {
            byte[] result = ((Reply.Value) reply).bytes();
            history.getLedger().checkBalances(LedgerQuery.decodeBalances(result), arrivalEndOffset);
        } else if (reply instanceof Reply.ShardInfo info) {
            checkProperty("linearizable-read", info.endOffset() >= arrivalEndOffset, reply);
        }
    }

    private boolean isMetadataRead() {
        return call.shard() == ClusterMetadata.METADATA_SHARD && call.request() instanceof Request.Query;
    }

    /** Returns whether {@code reply} refuses a call for lack of {@code createdAtMillis}. */
    static boolean isTimeRefusal(Reply reply) {
        return reply instanceof Reply.Failure failure
                && failure.code() == ErrorCode.INVALID_REQUEST
                && failure.message().contains(Setting.REQUIRE_KEY_TIME.getKey());
    }

    private void checkExpiry(Reply.Failure failure) {
        coverage.count(RareState.KEY_EXPIRED);
        long horizonMillis = log.getState().getKeys().getHorizonMillis();
        checkProperty(
                "retained-keys-answered",
                getKeyId().isExpired(horizonMillis) || KeyTimes.isExpired(getCreatedAtMillis(), horizonMillis),
                failure);
        checkKeyIsAbsent(failure);
    }

    /** A record that preceded the call counts as absent only once its key has expired. */
    private void checkKeyIsAbsent(Reply.Failure failure) {
        long offset = history.findOffset(getKeyId().toRequestId(call.shard()));
        if (offset >= 0 && offset < arrivalEndOffset) {
            checkProperty(
                    "retained-keys-answered",
                    log.getKeyExpiries()
                            .isExpired(getKeyId(), log.getState().getKeys().getHorizonMillis()),
                    failure);
            if (!getKeyId().hasTime()) {
                coverage.count(RareState.STORED_RANDOM_KEY_EXPIRED);
            }
        }
    }

    private long getCreatedAtMillis() {
        if (call.request() instanceof Command.Append append) {
            RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
            batch.next();
            return KeyedBatch.getCreatedAtMillis(batch, append.batch().length);
        }
        IdempotencyKey key = call.request() instanceof Command.Resolve resolve
                ? resolve.key()
                : ((Request.LookUpKey) call.request()).key();
        return key == null ? KeyTimes.NO_TIME : key.createdAtMillis();
    }

    private void checkFailure(Reply.Failure failure) {
        if (isTimeRefusal(failure)) {
            coverage.count(RareState.KEY_TIME_REQUIRED);
            checkProperty(
                    "valid-request-accepted",
                    !getKeyId().hasTime() && getCreatedAtMillis() == KeyTimes.NO_TIME,
                    failure);
            checkKeyIsAbsent(failure);
            return;
        }
        switch (failure.code()) {
            case DISK_FULL -> coverage.count(RareState.DISK_FULL_REFUSAL);
            case OVERLOADED -> coverage.count(RareState.OVERLOADED_REFUSAL);
            case KEY_EXPIRED -> checkExpiry(failure);
            case FENCED -> {
                if (call.request() instanceof Command.Append append && append.settlesKey()) {
                    checkKeyedFence(KeyedBatch.findSender(append), failure);
                }
            }
            case OFFSET_TRIMMED -> {
                if (call.request() instanceof Request.Read read) {
                    coverage.count(RareState.READ_BELOW_TRIM_OFFSET);
                    checkProperty(
                            "retained-records-readable",
                            read.fromOffset() < log.getState().getTrimOffset(),
                            failure);
                }
            }
            // Simulated clients send valid requests only, but the target of a transfer may have left the shard.
            case INVALID_REQUEST, PAYLOAD_MISMATCH, UNKNOWN_EPOCH, FORBIDDEN ->
                checkProperty("valid-request-accepted", call.request() instanceof Request.TransferLeader, failure);
            default -> {}
        }
    }

    /** A deposed leader may know the fence, and lack a later record. */
    private void checkKeyedFence(@Nullable SessionId sender, Reply.Failure failure) {
        coverage.count(RareState.KEYED_APPEND_FENCED);
        OptionalLong fenceOffset =
                sender == null ? OptionalLong.empty() : log.getFences().findEndOffset(sender);
        checkProperty("open-session-not-fenced", fenceOffset.isPresent(), failure);
        long recordOffset = history.findOffset(getKeyId().toRequestId(call.shard()));
        checkProperty("settled-key-answered", recordOffset < 0 || recordOffset >= fenceOffset.getAsLong(), failure);
    }

    private void checkAppend(RecordBatch batch, Reply reply) {
        SessionId session = batch.decodeSession();
        if (!(reply instanceof Reply.Applied applied)) {
            checkVerdicts(session, batch.getFirstSequence(), batch.getRecordCount(), (Reply.Verdicts) reply);
            return;
        }
        ByteBuffer results = LittleEndian.wrap(applied.results());
        for (long offset = applied.firstOffset(); batch.next(); offset++) {
            byte[] result = new byte[results.getShort()];
            results.get(result);
            history.checkCommitted(createId(session, batch.getSequence()), offset, result);
        }
    }

    private void checkVerdicts(SessionId session, long firstSequence, int count, Reply.Verdicts reply) {
        checkProperty("one-verdict-per-sequence", reply.verdicts().size() == count, reply);
        for (int index = 0; index < count; index++) {
            RecordVerdict verdict = reply.verdicts().get(index);
            RequestId id = createId(session, firstSequence + index);
            switch (verdict.status()) {
                case NEVER -> history.checkNever(id);
                case APPLIED, DUPLICATE -> {
                    history.checkCommitted(id, verdict.offset(), verdict.result());
                    checkProperty("payload-compared", !hasOtherKeyedPayload(id), reply);
                }
                case DETAILS_TRIMMED -> {
                    coverage.count(RareState.DETAILS_TRIMMED);
                    checkProperty(
                            "retained-details-reported",
                            !session.isKeyed()
                                    && history.checkCommitted(id).offset()
                                            < log.getState().getTrimOffset(),
                            reply);
                }
                case PAYLOAD_MISMATCH -> {
                    coverage.count(RareState.KEY_PAYLOAD_MISMATCH);
                    checkProperty("valid-request-accepted", hasOtherKeyedPayload(id), reply);
                }
            }
            if (call.request() instanceof Command.Resolve && verdict.offset() >= arrivalEndOffset) {
                coverage.count(RareState.RECORD_AHEAD_OF_FENCE);
            }
        }
    }

    private boolean hasOtherKeyedPayload(RequestId id) {
        if (!(call.request() instanceof Command.Append append) || !KeyedBatch.isKeyed(append.batch())) {
            return false;
        }
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        batch.next();
        LogRecord record = history.checkCommitted(id);
        long createdAtMillis = getCreatedAtMillis();
        return (createdAtMillis != 0 && record.createdAtMillis() != 0 && createdAtMillis != record.createdAtMillis())
                || !ByteBuffer.wrap(append.batch(), batch.getPayloadIndex(), batch.getPayloadLength())
                        .equals(ByteBuffer.wrap(record.payload()));
    }

    private KeyId getKeyId() {
        if (call.request() instanceof Command.Resolve resolve) {
            return KeyId.of(resolve.session(), resolve.firstSequence());
        }
        return call.request() instanceof Request.LookUpKey lookup
                ? KeyId.of(lookup.session(), lookup.sequence())
                : KeyId.of(new RecordBatch().wrap(((Command.Append) call.request()).batch(), 0));
    }

    private void checkRead(Request.Read read, Reply.Entries reply) {
        long nextOffset = history.checkEntries(read.fromOffset(), reply.entries());
        checkProperty("linearizable-read", reply.endOffset() >= arrivalEndOffset, reply);
        checkProperty(
                "retained-records-readable", nextOffset > read.fromOffset() || nextOffset >= reply.endOffset(), reply);
    }

    private void checkProperty(String property, boolean holds, Reply reply) {
        if (!holds) {
            throw new Violation(property, call + " arrived at endOffset=" + arrivalEndOffset + " and got " + reply);
        }
    }

    private RequestId createId(SessionId session, long sequence) {
        return new RequestId(session.clientId(), call.shard(), session.epoch(), sequence);
    }
}
