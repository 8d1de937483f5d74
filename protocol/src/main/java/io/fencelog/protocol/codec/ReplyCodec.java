package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageInput.checkBlockLength;
import static io.fencelog.protocol.codec.MessageOutput.toFlag;
import static io.fencelog.protocol.codec.MessageOutput.toOrdinal;

import io.fencelog.api.Limits;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.codec.sbe.AppliedDecoder;
import io.fencelog.protocol.codec.sbe.AppliedEncoder;
import io.fencelog.protocol.codec.sbe.DoneDecoder;
import io.fencelog.protocol.codec.sbe.DoneEncoder;
import io.fencelog.protocol.codec.sbe.EntriesDecoder;
import io.fencelog.protocol.codec.sbe.EntriesEncoder;
import io.fencelog.protocol.codec.sbe.EpochDecoder;
import io.fencelog.protocol.codec.sbe.EpochEncoder;
import io.fencelog.protocol.codec.sbe.FailureDecoder;
import io.fencelog.protocol.codec.sbe.PartsDecoder;
import io.fencelog.protocol.codec.sbe.PartsEncoder;
import io.fencelog.protocol.codec.sbe.ShardInfoDecoder;
import io.fencelog.protocol.codec.sbe.ShardInfoEncoder;
import io.fencelog.protocol.codec.sbe.ValueDecoder;
import io.fencelog.protocol.codec.sbe.ValueEncoder;
import io.fencelog.protocol.codec.sbe.VerdictsDecoder;
import io.fencelog.protocol.codec.sbe.VerdictsEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Maps each {@link Reply} to its SBE message. The most frequent types are tested first. */
final class ReplyCodec {
    private static final RecordVerdict.Status[] VERDICT_STATUSES = RecordVerdict.Status.values();
    private static final LogEntry.Kind[] ENTRY_KINDS = LogEntry.Kind.values();

    private final AppliedEncoder appliedEncoder = new AppliedEncoder();
    private final PartsEncoder partsEncoder = new PartsEncoder();
    private final ValueEncoder valueEncoder = new ValueEncoder();
    private final DoneEncoder doneEncoder = new DoneEncoder();
    private final FailureCodec failures = new FailureCodec();
    private final EpochEncoder epochEncoder = new EpochEncoder();
    private final VerdictsEncoder verdictsEncoder = new VerdictsEncoder();
    private final EntriesEncoder entriesEncoder = new EntriesEncoder();
    private final ShardInfoEncoder shardInfoEncoder = new ShardInfoEncoder();
    private final AppliedDecoder appliedDecoder = new AppliedDecoder();
    private final PartsDecoder partsDecoder = new PartsDecoder();
    private final ValueDecoder valueDecoder = new ValueDecoder();
    private final DoneDecoder doneDecoder = new DoneDecoder();
    private final EpochDecoder epochDecoder = new EpochDecoder();
    private final VerdictsDecoder verdictsDecoder = new VerdictsDecoder();
    private final EntriesDecoder entriesDecoder = new EntriesDecoder();
    private final ShardInfoDecoder shardInfoDecoder = new ShardInfoDecoder();

    void encode(Reply reply, MessageOutput output) {
        if (reply instanceof Reply.Applied applied) {
            output.begin(appliedEncoder)
                    .firstOffset(applied.firstOffset())
                    .putResults(applied.results(), 0, applied.results().length);
        } else if (reply instanceof Reply.Value value) {
            output.begin(valueEncoder).putBytes(value.bytes(), 0, value.bytes().length);
        } else if (reply instanceof Reply.Done) {
            output.begin(doneEncoder);
        } else if (reply instanceof Reply.Failure failure) {
            failures.encode(failure, output);
        } else if (reply instanceof Reply.Parts parts) {
            output.begin(partsEncoder).replyCount(parts.replies().size());
            parts.replies().forEach(part -> encode(part, output));
        } else if (reply instanceof Reply.Epoch epoch) {
            output.begin(epochEncoder).granted(toFlag(epoch.granted())).epoch(epoch.epoch());
        } else if (reply instanceof Reply.Verdicts verdicts) {
            encodeVerdicts(verdicts, output);
        } else if (reply instanceof Reply.Entries entries) {
            encodeEntries(entries, output);
        } else if (reply instanceof Reply.ShardInfo shardInfo) {
            encodeShardInfo(shardInfo, output);
        } else {
            throw new IllegalArgumentException("no wire format for " + reply.getClass());
        }
    }

    Reply decode(MessageInput input) {
        return switch (input.peekTemplateId()) {
            case AppliedDecoder.TEMPLATE_ID -> {
                AppliedDecoder fields = input.begin(appliedDecoder);
                yield new Reply.Applied(fields.firstOffset(), input.readBytes());
            }
            case ValueDecoder.TEMPLATE_ID -> {
                input.begin(valueDecoder);
                yield new Reply.Value(input.readBytes());
            }
            case DoneDecoder.TEMPLATE_ID -> {
                input.begin(doneDecoder);
                yield new Reply.Done();
            }
            case FailureDecoder.TEMPLATE_ID -> failures.decode(input);
            case EpochDecoder.TEMPLATE_ID -> {
                EpochDecoder fields = input.begin(epochDecoder);
                yield new Reply.Epoch(fields.granted() != 0, fields.epoch());
            }
            case PartsDecoder.TEMPLATE_ID -> decodeParts(input);
            case VerdictsDecoder.TEMPLATE_ID -> decodeVerdicts(input);
            case EntriesDecoder.TEMPLATE_ID -> decodeEntries(input);
            case ShardInfoDecoder.TEMPLATE_ID -> decodeShardInfo(input);
            default -> throw input.createUnknownTemplateError("Reply");
        };
    }

    private Reply decodeParts(MessageInput input) {
        int replyCount = input.begin(partsDecoder).replyCount();
        Limits.checkRange("replyCount", replyCount, 1, KeyedAppends.MAX_APPENDS);
        List<Reply> replies = new ArrayList<>(replyCount);
        while (replies.size() < replyCount) {
            if (input.peekTemplateId() == PartsDecoder.TEMPLATE_ID) {
                throw input.createUnknownTemplateError("part of a reply");
            }
            replies.add(decode(input));
        }
        return new Reply.Parts(replies);
    }

    private void encodeVerdicts(Reply.Verdicts reply, MessageOutput output) {
        VerdictsEncoder.RecordsEncoder group = output.begin(verdictsEncoder)
                .sessionClosed(toFlag(reply.sessionClosed()))
                .neverThrough(reply.neverThrough())
                .recordsCount(reply.verdicts().size());
        for (RecordVerdict verdict : reply.verdicts()) {
            group.next()
                    .status(toOrdinal(verdict.status()))
                    .recordOffset(verdict.offset())
                    .putResult(verdict.result(), 0, verdict.result().length);
        }
    }

    private Reply decodeVerdicts(MessageInput input) {
        VerdictsDecoder.RecordsDecoder group = input.begin(verdictsDecoder).records();
        checkBlockLength(group.actingBlockLength(), VerdictsDecoder.RecordsDecoder.sbeBlockLength());
        List<RecordVerdict> verdicts = new ArrayList<>();
        while (group.hasNext()) {
            group.next();
            verdicts.add(new RecordVerdict(VERDICT_STATUSES[group.status()], group.recordOffset(), input.readBytes()));
        }
        return new Reply.Verdicts(verdictsDecoder.sessionClosed() != 0, verdicts, verdictsDecoder.neverThrough());
    }

    private void encodeEntries(Reply.Entries reply, MessageOutput output) {
        EntriesEncoder.AppliedEncoder group = output.begin(entriesEncoder)
                .endOffset(reply.endOffset())
                .generation(reply.generation())
                .appliedCount(reply.entries().size());
        for (AppliedEntry applied : reply.entries()) {
            LogEntry entry = applied.entry();
            group.next()
                    .index(entry.index())
                    .term(entry.term())
                    .kind(toOrdinal(entry.kind()))
                    .firstOffset(applied.firstOffset())
                    .recordCount(applied.recordCount())
                    .putData(entry.array(), entry.offset(), entry.length())
                    .putResults(applied.results(), 0, applied.results().length);
        }
    }

    private Reply decodeEntries(MessageInput input) {
        EntriesDecoder.AppliedDecoder group = input.begin(entriesDecoder).applied();
        checkBlockLength(group.actingBlockLength(), EntriesDecoder.AppliedDecoder.sbeBlockLength());
        List<AppliedEntry> entries = new ArrayList<>();
        while (group.hasNext()) {
            group.next();
            LogEntry entry = new LogEntry(group.index(), group.term(), ENTRY_KINDS[group.kind()], input.readBytes());
            entries.add(new AppliedEntry(entry, group.firstOffset(), group.recordCount(), input.readBytes()));
        }
        return new Reply.Entries(entriesDecoder.endOffset(), entries, entriesDecoder.generation());
    }

    private void encodeShardInfo(Reply.ShardInfo reply, MessageOutput output) {
        ShardInfoEncoder.CheckpointsEncoder group = output.begin(shardInfoEncoder)
                .trimOffset(reply.trimOffset())
                .endOffset(reply.endOffset())
                .readIndex(reply.readIndex())
                .generation(reply.generation())
                .checkpointsCount(reply.checkpoints().size());
        for (Map.Entry<String, Long> checkpoint : reply.checkpoints().entrySet()) {
            group.next().checkpointOffset(checkpoint.getValue()).consumer(checkpoint.getKey());
        }
    }

    private Reply decodeShardInfo(MessageInput input) {
        ShardInfoDecoder fields = input.begin(shardInfoDecoder);
        ShardInfoDecoder.CheckpointsDecoder group = fields.checkpoints();
        checkBlockLength(group.actingBlockLength(), ShardInfoDecoder.CheckpointsDecoder.sbeBlockLength());
        SortedMap<String, Long> checkpoints = new TreeMap<>();
        while (group.hasNext()) {
            group.next();
            checkpoints.put(input.readText(), group.checkpointOffset());
        }
        return new Reply.ShardInfo(
                fields.trimOffset(), fields.endOffset(), checkpoints, fields.readIndex(), fields.generation());
    }
}
