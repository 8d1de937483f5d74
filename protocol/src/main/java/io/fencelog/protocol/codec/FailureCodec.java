package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageOutput.toFlag;
import static io.fencelog.protocol.codec.MessageOutput.toOrdinal;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.codec.sbe.FailureDecoder;
import io.fencelog.protocol.codec.sbe.FailureEncoder;

/** Maps a {@link Reply.Failure} and its {@link FailureDetails} to one SBE message. */
final class FailureCodec {
    private static final ErrorCode[] ERROR_CODES = ErrorCode.values();

    /** A sender before release 0.4.0 has no {@code detailType}, and the code selects the meaning of {@code detail}. */
    private static final byte IMPLIED = 0;

    private static final byte NONE = 1;
    private static final byte RETAINED_RECORDS = 2;
    private static final byte REFUSED_SEQUENCES = 3;
    private static final byte SURVIVING_HISTORY = 4;
    private static final byte DIFFERENT_MESSAGES = 7;
    private static final byte CLOSED_SHARD = 8;
    private static final byte SESSION_IN_LOST_HISTORY = 9;

    private final FailureEncoder encoder = new FailureEncoder();
    private final FailureDecoder decoder = new FailureDecoder();

    void encode(Reply.Failure failure, MessageOutput output) {
        boolean stateFull = failure.code() == ErrorCode.STATE_FULL;
        output.begin(encoder)
                .code(toOrdinal(stateFull ? ErrorCode.INVALID_REQUEST : failure.code()))
                .stateFull(toFlag(stateFull))
                .generation(0);
        if (failure.details() instanceof FailureDetails.RetainedRecords retained) {
            encoder.detailType(RETAINED_RECORDS).detail(retained.firstRetainedOffset());
        } else if (failure.details() instanceof FailureDetails.RefusedSequences refused) {
            encoder.detailType(REFUSED_SEQUENCES)
                    .detail(((long) refused.leadingCount() << Integer.SIZE)
                            | Integer.toUnsignedLong(refused.trailingCount()));
        } else if (failure.details() instanceof FailureDetails.SurvivingHistory surviving) {
            encoder.detailType(SURVIVING_HISTORY)
                    .detail(surviving.survivingOffset())
                    .generation(surviving.generation());
        } else if (failure.details() instanceof FailureDetails.DifferentMessages) {
            encoder.detailType(DIFFERENT_MESSAGES).detail(0);
        } else if (failure.details() instanceof FailureDetails.ClosedShard) {
            encoder.detailType(CLOSED_SHARD).detail(0);
        } else if (failure.details() instanceof FailureDetails.SessionInLostHistory) {
            encoder.detailType(SESSION_IN_LOST_HISTORY).detail(0);
        } else {
            encoder.detailType(NONE).detail(0);
        }
        encoder.message(failure.message());
    }

    Reply.Failure decode(MessageInput input) {
        input.begin(decoder, FailureDecoder.detailTypeSinceVersion(), FailureDecoder.stateFullEncodingOffset());
        ErrorCode code = decoder.stateFull() == 0 ? ERROR_CODES[decoder.code()] : ErrorCode.STATE_FULL;
        long detail = decoder.detail();
        FailureDetails details =
                switch (decoder.detailType() == IMPLIED ? getImpliedType(code) : decoder.detailType()) {
                    case RETAINED_RECORDS -> new FailureDetails.RetainedRecords(detail);
                    case REFUSED_SEQUENCES ->
                        new FailureDetails.RefusedSequences((int) (detail >>> Integer.SIZE), (int) detail);
                    case SURVIVING_HISTORY -> new FailureDetails.SurvivingHistory(decoder.generation(), detail);
                    case DIFFERENT_MESSAGES -> new FailureDetails.DifferentMessages();
                    case CLOSED_SHARD -> new FailureDetails.ClosedShard();
                    case SESSION_IN_LOST_HISTORY -> new FailureDetails.SessionInLostHistory();
                    default -> new FailureDetails.None();
                };
        return new Reply.Failure(code, input.readText(), details);
    }

    private static byte getImpliedType(ErrorCode code) {
        return switch (code) {
            case OFFSET_TRIMMED -> RETAINED_RECORDS;
            case STATE_FULL -> REFUSED_SEQUENCES;
            default -> NONE;
        };
    }
}
