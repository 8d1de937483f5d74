package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Results;
import io.fencelog.protocol.admin.TimedChange;
import io.fencelog.raft.Leader;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.ApplyListener;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.StageTimer;
import io.fencelog.replica.core.TimestampSource;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.replica.state.EntryBuilder.EncodedCommand;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ReserveLevel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's commands, from their arrival until they are applied. Those of one loop iteration share an entry. */
public final class ProposalQueue implements ApplyListener {
    private static final byte[] NO_BYTES = new byte[0];
    private static final int MIN_CONTROL_BYTES = 128;
    private static final int MAX_WAITING_MESSAGE_BYTES = 4096;

    /** See {@link #shouldMessagesWait}. */
    private static final long MAX_BUSY_NANOS = 10_000_000;

    /** Where an entry's commands are cut, and also its messages, so that both with their last element can be compressed. */
    private static final int COMPRESSIBLE_PART_BYTES = EntryCompression.MAX_ORIGINAL_BYTES / 3;

    private final ReplicaContext context;
    private final Leader leader;
    private final RaftLog log;
    private final ShardState state;
    private final Queue<Proposal> queued = new ArrayDeque<>();
    /** In log order. Every command entry after the term fence comes from here. */
    private final Queue<Proposal> proposed = new ArrayDeque<>();

    /** These join the next entry. They start one only after {@link #requestMessageEntry}. */
    private final MessageCommands messageCommands = new MessageCommands();

    private final Queue<MessageShare> proposedMessages = new ArrayDeque<>();
    private long proposedMessageBytes;
    private boolean messageEntryRequested;
    private boolean messagesHeld;
    /** The highest timestamp in the log. Entries never get a lower one, so apply and reads show the same. */
    private long timestampMillis;

    /** The mean in the last applied entry that had records. */
    private int resultBytesPerRecord;

    private long queuedBytes;
    private long lastCommandNanos;
    private long commitLatencyNanos;
    private long nextProposalMillis = Long.MIN_VALUE;
    private long clockRetryMillis = Long.MIN_VALUE;

    interface Completion {
        /** Reports that this Append, and no other attempt, has applied the record at {@code recordIndex} of its batch. */
        default void onRecordApplied(int recordIndex) {}

        /** Receives the reply of the command, or null if its verdicts have to be looked up. */
        void complete(@Nullable Reply reply);

        /** Receives the reply of one command of a proposal that has several. */
        default void completeCommand(int commandIndex, @Nullable Reply reply) {
            complete(reply);
        }
    }

    /** {@code bytes} is the heap that the commands are expected to need: for their bodies or, if they are larger, their results. */
    private record Proposal(
            List<EncodedCommand> commands,
            int recordCount,
            int bytes,
            long arrivalNanos,
            StageTimer timer,
            Completion completion) {}

    /** The size of the message commands in the entry at {@code index}. */
    private record MessageShare(long index, int bytes) {}

    public ProposalQueue(ReplicaContext context, Leader leader, RaftLog log, ShardState state) {
        this.context = context;
        this.leader = leader;
        this.log = log;
        this.state = state;
        timestampMillis = state.getTimestampMillis();
    }

    /** Returns {@code DISK_FULL} if the {@link ReserveLevel} of {@code command} has no space, or null. */
    Reply.@Nullable Failure findDiskRefusal(Command command) {
        return context.admission()
                .findDiskRefusal(log.getMembership(), ReserveLevel.of(command, this::isReleaseOrRenewal));
    }

    private boolean isReleaseOrRenewal(Command.SetCheckpoint change) {
        if (change.isDeletion()) {
            return true;
        }
        Long savedOffset = state.describe().checkpoints().get(change.consumer());
        return savedOffset != null
                && (change.offset() > savedOffset
                        || (change.offset() == savedOffset
                                && change.consumer().startsWith(CheckpointQuota.BACKUP_PREFIX)));
    }

    /** Queues {@code command}, or completes it at once with {@link #findDiskRefusal}. */
    void addAttempt(Command command, Completion completion) {
        Reply.Failure refusal = findLostTrimRefusal(command);
        if (refusal == null) {
            refusal = findDiskRefusal(command);
        }
        if (refusal != null) {
            completion.complete(refusal);
            return;
        }
        Command timedCommand = addWallTime(command);
        if (timedCommand == null) {
            completion.complete(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "the leader does not yet know the clocks of a majority of the voters"));
            return;
        }
        EncodedCommand encoded = new EncodedCommand(timedCommand);
        int recordCount = encoded.type() == CommandType.APPEND
                ? new RecordBatch().wrap(encoded.body(), 0).getRecordCount()
                : 0;
        int bytes = Math.max(
                encoded.body().length, recordCount == 0 ? MIN_CONTROL_BYTES : recordCount * resultBytesPerRecord);
        addProposal(List.of(encoded), recordCount, bytes, context.metrics().startTimer(command), completion);
    }

    /** Queues admitted keyed {@code appends} for one entry. {@code completion} receives the reply of each. */
    void addAppends(List<Command.Append> appends, Completion completion) {
        List<EncodedCommand> commands = new ArrayList<>(appends.size());
        int bytes = 0;
        for (Command.Append append : appends) {
            commands.add(new EncodedCommand(CommandType.APPEND, append.batch()));
            bytes += Math.max(append.batch().length, resultBytesPerRecord);
        }
        addProposal(
                commands,
                appends.size(),
                bytes,
                context.metrics().startTimer(KeyedAppends.createRequest(appends)),
                completion);
    }

    private void addProposal(
            List<EncodedCommand> commands, int recordCount, int bytes, StageTimer timer, Completion completion) {
        Proposal proposal =
                new Proposal(commands, recordCount, bytes, context.time().getMonotonicNanos(), timer, completion);
        context.admission().addUncommittedBytes(proposal.bytes());
        queued.add(proposal);
        queuedBytes += proposal.bytes();
    }

    /** Returns {@code command}, as a {@link TimedChange} if it needs a time, or null if that time is unknown. */
    private @Nullable Command addWallTime(Command command) {
        if (!(command instanceof Command.Administer administer)
                || !TimedChange.needsTime(administer.change())
                || state.getFormatVersion() < ReplicatedFormat.V4) {
            return command;
        }
        long wallMillis = context.host().getTimestampSource().findTimestampMillis(log.getMembership());
        return wallMillis == TimestampSource.UNKNOWN
                ? null
                : new Command.Administer(new TimedChange(wallMillis, administer.change()).encode());
    }

    /** Adds a command whose application always produces a reply. */
    public void add(Command command, Consumer<Reply> callback) {
        addAttempt(command, reply -> callback.accept(Objects.requireNonNull(reply)));
    }

    public MessageCommands getMessageCommands() {
        return messageCommands;
    }

    /** While {@code held}, the message commands wait and join no entry. */
    void setMessagesHeld(boolean held) {
        messagesHeld = held;
        messageEntryRequested &= !held;
    }

    /** Returns false if an entry has taken the message commands already. */
    public boolean requestMessageEntry() {
        messageEntryRequested = !messagesHeld && messageCommands.getLength() > 0;
        return messageEntryRequested;
    }

    /** Returns how long the oldest command of the last applied entry with commands took since its arrival. */
    public long getCommitLatencyNanos() {
        return commitLatencyNanos;
    }

    public long getUnappliedMessageBytes() {
        return messageCommands.getLength() + proposedMessageBytes;
    }

    /** Appends the queued commands to the log, if they are due. */
    public void proposeQueued() {
        if (!isProposalDue()) {
            return;
        }
        long clockMillis = context.host().getTimestampSource().findTimestampMillis(log.getMembership());
        if (clockMillis == TimestampSource.UNKNOWN) {
            clockRetryMillis = context.getNowMillis() + 1;
            return;
        }
        timestampMillis = Math.max(timestampMillis, clockMillis);
        nextProposalMillis = context.getNowMillis() + context.tuning().proposalIntervalMillis();
        if (!queued.isEmpty()) {
            lastCommandNanos = queued.element().arrivalNanos();
        }
        queuedBytes = 0;
        messageEntryRequested = false;
        byte[] messageBytes = messagesHeld || messageCommands.getLength() == 0 ? NO_BYTES : messageCommands.takeBytes();
        CommandCursor messages = new CommandCursor(messageBytes);
        RecordBatch batch = new RecordBatch();
        for (int messageIndex = 0; !queued.isEmpty() || messageIndex < messageBytes.length; ) {
            int startIndex = messageIndex;
            int messageCount = 0;
            while (messageIndex - startIndex < getPartBytes()
                    && messageCount < RecordBatch.CUT_RECORD_COUNT
                    && messages.next()) {
                if (messages.getType() == CommandCursor.BATCH_TYPE) {
                    messageCount +=
                            batch.wrap(messageBytes, messages.getBodyIndex()).getRecordCount();
                }
                messageIndex = messages.getBodyIndex() + messages.getBodyLength();
            }
            proposeEntry(ByteBuffer.wrap(messageBytes, startIndex, messageIndex - startIndex));
        }
    }

    private void proposeEntry(ByteBuffer messages) {
        List<EncodedCommand> commands = new ArrayList<>();
        // The limit on records bounds the entry's results, however small the records are.
        for (int bytes = 0, recordCount = 0;
                !queued.isEmpty() && bytes < getPartBytes() && recordCount < RecordBatch.CUT_RECORD_COUNT; ) {
            Proposal proposal = queued.remove();
            recordCount += proposal.recordCount();
            bytes += proposal.bytes();
            proposal.commands().forEach(commands::add);
            proposal.timer().endStage(StageTimer.Stage.PROPOSAL);
            proposed.add(proposal);
        }
        int messageBytes = messages.remaining();
        long index = leader.propose(
                canCompress()
                        ? EntryBuilder.joinCompressed(timestampMillis, commands, messages)
                        : EntryBuilder.join(timestampMillis, commands, messages));
        if (messageBytes > 0) {
            proposedMessages.add(new MessageShare(index, messageBytes));
            addProposedMessageBytes(messageBytes);
        }
    }

    private boolean canCompress() {
        return state.getFormatVersion() >= ReplicatedFormat.V2;
    }

    private int getPartBytes() {
        return Math.min(context.tuning().chunkBytes(), canCompress() ? COMPRESSIBLE_PART_BYTES : Integer.MAX_VALUE);
    }

    @Override
    public void complete(AppliedEntry entry, List<@Nullable Reply> replies) {
        if (!proposedMessages.isEmpty()
                && proposedMessages.element().index() == entry.entry().index()) {
            addProposedMessageBytes(-proposedMessages.remove().bytes());
        }
        context.metrics().count(ReplicaMetrics.Event.COMMITTED_RECORDS, entry.recordCount());
        if (entry.recordCount() > 0) {
            resultBytesPerRecord = Math.min(entry.results().length / entry.recordCount(), Limits.MAX_RESULT_BYTES);
        }
        if (replies.isEmpty()) {
            return;
        }
        commitLatencyNanos =
                context.time().getMonotonicNanos() - proposed.element().arrivalNanos();
        context.metrics().recordCommitLatency(commitLatencyNanos);
        int resultIndex = 0;
        for (int replyIndex = 0; replyIndex < replies.size(); ) {
            Proposal proposal = proposed.remove();
            proposal.timer().endStage(StageTimer.Stage.REPLICATION);
            context.admission().addUncommittedBytes(-proposal.bytes());
            for (int commandIndex = 0; commandIndex < proposal.commands().size(); commandIndex++) {
                Reply reply = replies.get(replyIndex++);
                resultIndex = reply instanceof Reply.Applied applied
                        ? resultIndex + applied.results().length
                        : reportAppliedRecords(proposal, entry.results(), resultIndex);
                finishCommand(proposal, commandIndex, reply);
            }
        }
    }

    /** Returns the index after the results of one command of {@code proposal}, which start at {@code firstResultIndex}. */
    private static int reportAppliedRecords(Proposal proposal, byte[] results, int firstResultIndex) {
        int resultIndex = firstResultIndex;
        int recordCount = proposal.recordCount() / proposal.commands().size();
        for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
            if (!Results.isSkipped(results, resultIndex)) {
                proposal.completion().onRecordApplied(recordIndex);
            }
            resultIndex = Results.getEndIndex(results, resultIndex);
        }
        return resultIndex;
    }

    public void failAll(Reply.Failure failure) {
        addProposedMessageBytes(-proposedMessageBytes);
        proposed.addAll(queued);
        queued.clear();
        queuedBytes = 0;
        while (!proposed.isEmpty()) {
            Proposal proposal = proposed.remove();
            context.admission().addUncommittedBytes(-proposal.bytes());
            for (int commandIndex = 0; commandIndex < proposal.commands().size(); commandIndex++) {
                finishCommand(proposal, commandIndex, failure);
            }
        }
    }

    public int getWaitingCount() {
        return queued.size() + proposed.size();
    }

    /** Every tick flushes the replica, so commands that wait for the interval need no timer. */
    public boolean isProposalDue() {
        return (!queued.isEmpty() || messageEntryRequested)
                && !leader.isTransferring()
                && !leader.isThrottled()
                && context.getNowMillis() >= clockRetryMillis
                && (context.getNowMillis() >= nextProposalMillis
                        || queuedBytes >= context.tuning().chunkBytes());
    }

    /**
     * Returns whether a few message commands should wait for the next entry with a command, since one of their own would cost every
     * replica as much. That entry is expected for two commit latencies after the last, so the wait stays in proportion to a commit.
     * A wait shorter than {@code retryNanos} could not end in time, and does not begin.
     */
    public boolean shouldMessagesWait(long retryNanos) {
        long busyNanos = Math.min(MAX_BUSY_NANOS, 2 * commitLatencyNanos);
        return messageCommands.getLength() > 0
                && messageCommands.getLength() <= MAX_WAITING_MESSAGE_BYTES
                && busyNanos >= retryNanos
                && context.time().getMonotonicNanos() - lastCommandNanos < busyNanos;
    }

    private void finishCommand(Proposal proposal, int commandIndex, @Nullable Reply reply) {
        Completion completion = proposal.completion();
        Command deferred = ShardState.DEFERRED.equals(reply)
                ? new Command.Append(proposal.commands().get(commandIndex).body())
                : null;
        // DISK_FULL would tell the client that this attempt has committed nothing.
        if (deferred != null && findDiskRefusal(deferred) == null) {
            addAttempt(
                    deferred,
                    proposal.commands().size() == 1
                            ? completion
                            : laterReply -> completion.completeCommand(commandIndex, laterReply));
        } else {
            completion.completeCommand(commandIndex, reply);
        }
    }

    private void addProposedMessageBytes(long bytes) {
        proposedMessageBytes += bytes;
        context.admission().addUncommittedBytes(bytes);
    }

    /** Refuses a trim at an offset from a lost history, because other records now precede that offset. */
    private Reply.@Nullable Failure findLostTrimRefusal(Command command) {
        if (command instanceof Command.Trim trim && trim.generation() != Generation.UNSPECIFIED) {
            return state.findOffsetRefusal(trim.generation(), trim.beforeOffset());
        } else if (command instanceof Command.ResumeMessages resume && resume.generation() != Generation.UNSPECIFIED) {
            return state.findOffsetRefusal(resume.generation(), resume.trimBeforeOffset());
        }
        return null;
    }
}
