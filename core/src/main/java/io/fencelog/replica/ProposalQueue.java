package io.fencelog.replica;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.raft.Leader;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.replica.state.EntryBuilder.EncodedCommand;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's commands, from their arrival until they are applied. Those of one loop iteration share an entry. */
final class ProposalQueue {
    private static final byte[] NO_BYTES = new byte[0];

    private final ReplicaContext context;
    private final Leader leader;
    private final Queue<Proposal> queued = new ArrayDeque<>();
    /** In log order. Every command entry after the term fence comes from here. */
    private final Queue<Proposal> proposed = new ArrayDeque<>();

    /** These join the next entry. They start one only after {@link #requestMessageEntry}. */
    private final MessageCommands messageCommands = new MessageCommands();

    private final Queue<MessageShare> proposedMessages = new ArrayDeque<>();
    private long proposedMessageBytes;
    private boolean messageEntryRequested;
    private long queuedBytes;
    private long nextProposalMillis = Long.MIN_VALUE;

    /** Receives the reply of a command, or null if its verdicts have to be looked up. */
    @FunctionalInterface
    interface Completion {
        /** {@code firstOffset} is the shard's end offset before the command. */
        void complete(@Nullable Reply reply, long firstOffset);
    }

    private record Proposal(EncodedCommand command, long arrivalNanos, Completion completion) {
        private static final int MIN_CONTROL_BYTES = 128;

        int getBytes() {
            return Math.max(command.body().length, command.type() == CommandType.APPEND ? 0 : MIN_CONTROL_BYTES);
        }
    }

    /** The size of the message commands in the entry at {@code index}. */
    private record MessageShare(long index, int bytes) {}

    ProposalQueue(ReplicaContext context, Leader leader) {
        this.context = context;
        this.leader = leader;
    }

    void add(Command command, Completion completion) {
        Proposal proposal =
                new Proposal(new EncodedCommand(command), context.time().getMonotonicNanos(), completion);
        context.admission().addUncommittedBytes(proposal.getBytes());
        queued.add(proposal);
        queuedBytes += proposal.getBytes();
    }

    /** Adds a command whose application always produces a reply. */
    void add(Command command, Consumer<Reply> callback) {
        add(command, (reply, firstOffset) -> callback.accept(Objects.requireNonNull(reply)));
    }

    MessageCommands getMessageCommands() {
        return messageCommands;
    }

    /** Returns false if an entry has taken the message commands already. */
    boolean requestMessageEntry() {
        messageEntryRequested = messageCommands.getLength() > 0;
        return messageEntryRequested;
    }

    long getUnappliedMessageBytes() {
        return messageCommands.getLength() + proposedMessageBytes;
    }

    /** Appends the queued commands to the log, if they are due. */
    void proposeQueued() {
        if (!isProposalDue()) {
            return;
        }
        nextProposalMillis = context.getNowMillis() + context.tuning().proposalIntervalMillis();
        queuedBytes = 0;
        messageEntryRequested = false;
        byte[] messageBytes = messageCommands.getLength() == 0 ? NO_BYTES : messageCommands.takeBytes();
        CommandCursor messages = new CommandCursor(messageBytes);
        for (int messageIndex = 0; !queued.isEmpty() || messageIndex < messageBytes.length; ) {
            int startIndex = messageIndex;
            while (messageIndex - startIndex < context.tuning().chunkBytes() && messages.next()) {
                messageIndex = messages.getBodyIndex() + messages.getBodyLength();
            }
            proposeEntry(ByteBuffer.wrap(messageBytes, startIndex, messageIndex - startIndex));
        }
    }

    private void proposeEntry(ByteBuffer messages) {
        List<EncodedCommand> commands = new ArrayList<>();
        for (int bytes = 0; !queued.isEmpty() && bytes < context.tuning().chunkBytes(); ) {
            Proposal proposal = queued.remove();
            bytes += proposal.getBytes();
            commands.add(proposal.command());
            proposed.add(proposal);
        }
        int messageBytes = messages.remaining();
        long index = leader.propose(EntryBuilder.join(context.time().getWallMillis(), commands, messages));
        if (messageBytes > 0) {
            proposedMessages.add(new MessageShare(index, messageBytes));
            addProposedMessageBytes(messageBytes);
        }
    }

    /** Completes the commands of one applied entry, given one element of {@code replies} for each. */
    void complete(AppliedEntry entry, List<@Nullable Reply> replies) {
        if (!proposedMessages.isEmpty()
                && proposedMessages.element().index() == entry.entry().index()) {
            addProposedMessageBytes(-proposedMessages.remove().bytes());
        }
        context.metrics().count(ReplicaMetrics.Event.COMMITTED_RECORDS, entry.recordCount());
        if (replies.isEmpty()) {
            return;
        }
        context.metrics()
                .recordCommitLatency(
                        context.time().getMonotonicNanos() - proposed.element().arrivalNanos());
        long offset = entry.firstOffset();
        for (Reply reply : replies) {
            Proposal proposal = proposed.remove();
            finish(proposal, reply, offset);
            if (reply instanceof Reply.Applied applied && proposal.command().type() == CommandType.APPEND) {
                offset = applied.firstOffset()
                        + new RecordBatch().wrap(proposal.command().body(), 0).getRecordCount();
            }
        }
    }

    void failAll(Reply.Failure failure) {
        addProposedMessageBytes(-proposedMessageBytes);
        proposed.addAll(queued);
        queued.clear();
        queuedBytes = 0;
        while (!proposed.isEmpty()) {
            finish(proposed.remove(), failure, 0);
        }
    }

    int getWaitingCount() {
        return queued.size() + proposed.size();
    }

    /** Every tick flushes the replica, so commands that wait for the interval need no timer. */
    boolean isProposalDue() {
        return (!queued.isEmpty() || messageEntryRequested)
                && !leader.isTransferring()
                && (context.getNowMillis() >= nextProposalMillis
                        || queuedBytes >= context.tuning().chunkBytes());
    }

    private void finish(Proposal proposal, @Nullable Reply reply, long firstOffset) {
        context.admission().addUncommittedBytes(-proposal.getBytes());
        proposal.completion().complete(reply, firstOffset);
    }

    private void addProposedMessageBytes(long bytes) {
        proposedMessageBytes += bytes;
        context.admission().addUncommittedBytes(bytes);
    }
}
