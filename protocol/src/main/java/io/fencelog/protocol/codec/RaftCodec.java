package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageInput.checkBlockLength;
import static io.fencelog.protocol.codec.MessageOutput.toFlag;
import static io.fencelog.protocol.codec.MessageOutput.toOrdinal;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.codec.sbe.LogChunkDecoder;
import io.fencelog.protocol.codec.sbe.LogChunkEncoder;
import io.fencelog.protocol.codec.sbe.LogEntriesDecoder;
import io.fencelog.protocol.codec.sbe.LogEntriesEncoder;
import io.fencelog.protocol.codec.sbe.LogFetchDecoder;
import io.fencelog.protocol.codec.sbe.LogFetchEncoder;
import io.fencelog.protocol.codec.sbe.ProbeDecoder;
import io.fencelog.protocol.codec.sbe.ProbeEncoder;
import io.fencelog.protocol.codec.sbe.ProbeReplyDecoder;
import io.fencelog.protocol.codec.sbe.ProbeReplyEncoder;
import io.fencelog.protocol.codec.sbe.RejoinGrantedDecoder;
import io.fencelog.protocol.codec.sbe.RejoinGrantedEncoder;
import io.fencelog.protocol.codec.sbe.SnapshotRequiredDecoder;
import io.fencelog.protocol.codec.sbe.SnapshotRequiredEncoder;
import io.fencelog.protocol.codec.sbe.TimeoutNowDecoder;
import io.fencelog.protocol.codec.sbe.TimeoutNowEncoder;
import io.fencelog.protocol.codec.sbe.VoteReplyDecoder;
import io.fencelog.protocol.codec.sbe.VoteReplyEncoder;
import io.fencelog.protocol.codec.sbe.VoteRequestDecoder;
import io.fencelog.protocol.codec.sbe.VoteRequestEncoder;
import java.util.ArrayList;
import java.util.List;

/** Maps each {@link RaftMessage} that is no row of a bundle to its SBE message. */
final class RaftCodec {
    private static final RaftMessage.SenderState[] SENDER_STATES = RaftMessage.SenderState.values();

    private static final LogEntry.Kind[] ENTRY_KINDS = LogEntry.Kind.values();

    static {
        // Loads every record class now, so that the first election does not wait for the class loader.
        var unused = RaftMessage.class.getPermittedSubclasses();
    }

    private final VoteRequestEncoder voteRequestEncoder = new VoteRequestEncoder();
    private final VoteReplyEncoder voteReplyEncoder = new VoteReplyEncoder();
    private final TimeoutNowEncoder timeoutNowEncoder = new TimeoutNowEncoder();
    private final SnapshotRequiredEncoder snapshotRequiredEncoder = new SnapshotRequiredEncoder();
    private final RejoinGrantedEncoder rejoinGrantedEncoder = new RejoinGrantedEncoder();
    private final ProbeEncoder probeEncoder = new ProbeEncoder();
    private final ProbeReplyEncoder probeReplyEncoder = new ProbeReplyEncoder();
    private final LogFetchEncoder logFetchEncoder = new LogFetchEncoder();
    private final LogChunkEncoder logChunkEncoder = new LogChunkEncoder();
    private final LogEntriesEncoder logEntriesEncoder = new LogEntriesEncoder();
    private final VoteRequestDecoder voteRequestDecoder = new VoteRequestDecoder();
    private final VoteReplyDecoder voteReplyDecoder = new VoteReplyDecoder();
    private final TimeoutNowDecoder timeoutNowDecoder = new TimeoutNowDecoder();
    private final SnapshotRequiredDecoder snapshotRequiredDecoder = new SnapshotRequiredDecoder();
    private final RejoinGrantedDecoder rejoinGrantedDecoder = new RejoinGrantedDecoder();
    private final ProbeDecoder probeDecoder = new ProbeDecoder();
    private final ProbeReplyDecoder probeReplyDecoder = new ProbeReplyDecoder();
    private final LogFetchDecoder logFetchDecoder = new LogFetchDecoder();
    private final LogChunkDecoder logChunkDecoder = new LogChunkDecoder();
    private final LogEntriesDecoder logEntriesDecoder = new LogEntriesDecoder();

    void encode(RaftMessage message, MessageOutput output) {
        if (message instanceof RaftMessage.VoteRequest voteRequest) {
            output.begin(voteRequestEncoder)
                    .shard(voteRequest.shard())
                    .term(voteRequest.term())
                    .nonce(voteRequest.nonce())
                    .preVote(toFlag(voteRequest.preVote()))
                    .lastIndex(voteRequest.lastIndex())
                    .lastTerm(voteRequest.lastTerm());
        } else if (message instanceof RaftMessage.VoteReply voteReply) {
            output.begin(voteReplyEncoder)
                    .shard(voteReply.shard())
                    .term(voteReply.term())
                    .nonce(voteReply.nonce())
                    .granted(toFlag(voteReply.granted()));
        } else if (message instanceof RaftMessage.TimeoutNow timeoutNow) {
            output.begin(timeoutNowEncoder).shard(timeoutNow.shard()).term(timeoutNow.term());
        } else if (message instanceof RaftMessage.SnapshotRequired snapshotRequired) {
            output.begin(snapshotRequiredEncoder)
                    .shard(snapshotRequired.shard())
                    .term(snapshotRequired.term())
                    .baseIndex(snapshotRequired.baseIndex())
                    .baseTerm(snapshotRequired.baseTerm())
                    .urgent(toFlag(snapshotRequired.urgent()));
        } else if (message instanceof RaftMessage.RejoinGranted rejoinGranted) {
            output.begin(rejoinGrantedEncoder)
                    .shard(rejoinGranted.shard())
                    .term(rejoinGranted.term())
                    .bootId(rejoinGranted.bootId());
        } else if (message instanceof RaftMessage.Probe probe) {
            output.begin(probeEncoder).shard(probe.shard()).term(probe.term()).nonce(probe.nonce());
        } else if (message instanceof RaftMessage.ProbeReply probeReply) {
            byte[] membership = probeReply.committedMembership().encode();
            output.begin(probeReplyEncoder)
                    .shard(probeReply.shard())
                    .term(probeReply.term())
                    .nonce(probeReply.nonce())
                    .lastIndex(probeReply.lastIndex())
                    .lastTerm(probeReply.lastTerm())
                    .commitIndex(probeReply.commitIndex())
                    .observedDiskPosition(probeReply.observedDiskPosition())
                    .leaderKnown(toFlag(probeReply.leaderKnown()))
                    .majorityComplete(toFlag(probeReply.majorityComplete()))
                    .senderState(MessageOutput.toOrdinal(probeReply.senderState()))
                    .putCommittedMembership(membership, 0, membership.length);
        } else if (message instanceof RaftMessage.LogFetch logFetch) {
            output.begin(logFetchEncoder)
                    .shard(logFetch.shard())
                    .term(logFetch.term())
                    .nonce(logFetch.nonce())
                    .previousIndex(logFetch.previousIndex())
                    .lastIndex(logFetch.lastIndex())
                    .lastTerm(logFetch.lastTerm())
                    .chunkCount(logFetch.chunkCount());
        } else if (message instanceof RaftMessage.LogChunk logChunk) {
            output.begin(logChunkEncoder)
                    .shard(logChunk.shard())
                    .term(logChunk.term())
                    .nonce(logChunk.nonce())
                    .previousIndex(logChunk.previousIndex())
                    .previousTerm(logChunk.previousTerm())
                    .previousChecksum(logChunk.previousChecksum())
                    .snapshotRequired(toFlag(logChunk.snapshotRequired()))
                    .continued(toFlag(logChunk.continued()));
            encodeEntries(logChunk.entries(), output);
        } else {
            throw new IllegalArgumentException("no wire format for " + message.getClass());
        }
    }

    RaftMessage decode(MessageInput input) {
        return switch (input.peekTemplateId()) {
            case VoteRequestDecoder.TEMPLATE_ID -> {
                VoteRequestDecoder fields = input.begin(voteRequestDecoder);
                yield new RaftMessage.VoteRequest(
                        fields.shard(),
                        fields.term(),
                        fields.nonce(),
                        fields.preVote() != 0,
                        fields.lastIndex(),
                        fields.lastTerm());
            }
            case VoteReplyDecoder.TEMPLATE_ID -> {
                VoteReplyDecoder fields = input.begin(voteReplyDecoder);
                yield new RaftMessage.VoteReply(fields.shard(), fields.term(), fields.nonce(), fields.granted() != 0);
            }
            case TimeoutNowDecoder.TEMPLATE_ID -> {
                TimeoutNowDecoder fields = input.begin(timeoutNowDecoder);
                yield new RaftMessage.TimeoutNow(fields.shard(), fields.term());
            }
            case SnapshotRequiredDecoder.TEMPLATE_ID -> {
                SnapshotRequiredDecoder fields = input.begin(snapshotRequiredDecoder);
                yield new RaftMessage.SnapshotRequired(
                        fields.shard(), fields.term(), fields.baseIndex(), fields.baseTerm(), fields.urgent() != 0);
            }
            case RejoinGrantedDecoder.TEMPLATE_ID -> {
                RejoinGrantedDecoder fields = input.begin(rejoinGrantedDecoder);
                yield new RaftMessage.RejoinGranted(fields.shard(), fields.term(), fields.bootId());
            }
            case ProbeDecoder.TEMPLATE_ID -> {
                ProbeDecoder fields = input.begin(probeDecoder);
                yield new RaftMessage.Probe(fields.shard(), fields.term(), fields.nonce());
            }
            case ProbeReplyDecoder.TEMPLATE_ID -> {
                ProbeReplyDecoder fields = input.begin(probeReplyDecoder);
                yield new RaftMessage.ProbeReply(
                        fields.shard(),
                        fields.term(),
                        fields.nonce(),
                        fields.lastIndex(),
                        fields.lastTerm(),
                        fields.commitIndex(),
                        fields.observedDiskPosition(),
                        fields.leaderKnown() != 0,
                        fields.majorityComplete() != 0,
                        Membership.decode(input.readBytes()),
                        SENDER_STATES[fields.senderState()]);
            }
            case LogFetchDecoder.TEMPLATE_ID -> {
                LogFetchDecoder fields = input.begin(logFetchDecoder);
                yield new RaftMessage.LogFetch(
                        fields.shard(),
                        fields.term(),
                        fields.nonce(),
                        fields.previousIndex(),
                        fields.lastIndex(),
                        fields.lastTerm(),
                        fields.chunkCount());
            }
            case LogChunkDecoder.TEMPLATE_ID -> {
                LogChunkDecoder fields = input.begin(logChunkDecoder);
                yield new RaftMessage.LogChunk(
                        fields.shard(),
                        fields.term(),
                        fields.nonce(),
                        fields.previousIndex(),
                        fields.previousTerm(),
                        fields.previousChecksum(),
                        fields.snapshotRequired() != 0,
                        fields.continued() != 0,
                        decodeEntries(input));
            }
            default -> throw input.createUnknownTemplateError("RaftMessage");
        };
    }

    private void encodeEntries(List<LogEntry> entries, MessageOutput output) {
        LogEntriesEncoder.EntriesEncoder group = output.begin(logEntriesEncoder).entriesCount(entries.size());
        for (LogEntry entry : entries) {
            group.next()
                    .index(entry.index())
                    .term(entry.term())
                    .kind(toOrdinal(entry.kind()))
                    .putData(entry.array(), entry.offset(), entry.length());
        }
    }

    private List<LogEntry> decodeEntries(MessageInput input) {
        LogEntriesDecoder.EntriesDecoder group = input.begin(logEntriesDecoder).entries();
        checkBlockLength(group.actingBlockLength(), LogEntriesDecoder.EntriesDecoder.sbeBlockLength());
        List<LogEntry> entries = new ArrayList<>();
        while (group.hasNext()) {
            group.next();
            entries.add(new LogEntry(group.index(), group.term(), ENTRY_KINDS[group.kind()], input.readBytes()));
        }
        return entries;
    }
}
