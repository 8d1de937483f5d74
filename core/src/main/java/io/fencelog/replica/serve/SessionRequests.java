package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves Append, Resolve, GrantEpoch, Open and Close on a leader. Every verdict comes from applied state: a sequence that is not
 * settled there goes through the log first.
 */
public final class SessionRequests {
    private static final long UNOPENED = -1;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final AppliedState applied;
    private final ProposalQueue proposals;
    private final SessionOpener opener;
    private final GrowthFilter growth;
    /** The last sequence in flight per session. It only keeps batches without effect out of the log. */
    private final Map<SessionId, Long> proposedThrough = new HashMap<>();

    public SessionRequests(
            ReplicaCore replica,
            ReplicaContext context,
            AppliedState applied,
            ProposalQueue proposals,
            SessionOpener opener,
            GrowthFilter growth) {
        this.replica = replica;
        this.context = context;
        this.applied = applied;
        this.proposals = proposals;
        this.opener = opener;
        this.growth = growth;
    }

    public void append(
            Command.Append append, DestinationChecks.@Nullable Refusal destinationRefusal, Consumer<Reply> callback) {
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        Attempt attempt =
                new Attempt(append, batch.decodeSession(), batch.getFirstSequence(), batch.getRecordCount(), callback);
        attempt.destinationRefusal = destinationRefusal;
        attempt.start();
    }

    public void resolve(Command.Resolve resolve, Consumer<Reply> callback) {
        new Attempt(resolve, resolve.session(), resolve.firstSequence(), resolve.count(), callback).start();
    }

    public void grantEpoch(Command.GrantEpoch grant, Consumer<Reply> callback) {
        Reply.Failure refusal = growth.findRefusal(grant);
        if (refusal == null) {
            long generation = context.host().getMetadata().getGeneration();
            if (generation > applied.state.getGeneration() && applied.state.supports(CommandType.START_GENERATION)) {
                // The shards that lost history refuse every epoch of an earlier generation.
                proposals.add(new Command.StartGeneration(generation, false), reply -> {});
            }
            proposals.add(grant, callback);
        } else {
            callback.accept(refusal);
        }
    }

    public void open(Command.Open open, Consumer<Reply> callback) {
        if (refuseLostSequences(open.session(), RequestId.MAX_NUMBER, 1, callback)) {
            return;
        }
        if (applied.state.getSettledThrough(open.session()) == UNOPENED) {
            opener.open(open.session(), callback);
        } else {
            proposals.add(open, callback);
        }
    }

    public void close(Command.Close close, Consumer<Reply> callback) {
        if (refuseLostSequences(close.session(), RequestId.MAX_NUMBER, 1, callback)) {
            return;
        }
        if (applied.state.getSettledThrough(close.session()) == UNOPENED) {
            openThenRun(close.session(), callback, () -> close(close, callback));
        } else {
            proposals.add(close, callback);
        }
    }

    /** Returns whether it answered {@code callback} with {@code HISTORY_LOST}. */
    private boolean refuseLostSequences(SessionId session, long firstSequence, int count, Consumer<Reply> callback) {
        Reply.Failure loss = applied.state.findLoss(session, firstSequence, count);
        if (loss != null) {
            callback.accept(loss);
        }
        return loss != null;
    }

    private void openThenRun(SessionId session, Consumer<Reply> callback, Runnable action) {
        opener.open(session, reply -> {
            if (reply instanceof Reply.Failure failure && failure.code() != ErrorCode.FENCED) {
                callback.accept(failure);
            } else {
                action.run();
            }
        });
    }

    /** One Append or Resolve of a range of sequences. */
    private final class Attempt implements ProposalQueue.Completion {
        private final Command command;
        private final SessionId session;
        private final long firstSequence;
        private final long lastSequence;
        private final Consumer<Reply> callback;
        private final BitSet appliedRecords = new BitSet(0);
        private DestinationChecks.@Nullable Refusal destinationRefusal;

        Attempt(Command command, SessionId session, long firstSequence, int count, Consumer<Reply> callback) {
            this.command = command;
            this.session = session;
            this.firstSequence = firstSequence;
            this.callback = callback;
            lastSequence = firstSequence + count - 1;
        }

        void start() {
            if (refuseLostSequences(session, firstSequence, countThrough(lastSequence), callback)) {
                return;
            }
            long settledThrough = applied.state.getSettledThrough(session);
            if (settledThrough == UNOPENED) {
                openThenRun(session, callback, this::start);
            } else if (settledThrough >= lastSequence) {
                replyWithVerdicts();
            } else {
                Reply.Failure refusal = applied.state.getRecoveryStage().findRefusal(replica.getShard());
                if (refusal == null) {
                    refusal = command instanceof Command.Append append ? findRefusal(append, settledThrough) : null;
                }
                if (refusal == null) {
                    proposedThrough.merge(session, lastSequence, Math::max);
                    proposals.addAttempt(command, this);
                } else {
                    callback.accept(refusal);
                }
            }
        }

        @Override
        public void onRecordApplied(int recordIndex) {
            appliedRecords.set(recordIndex);
        }

        @Override
        public void complete(@Nullable Reply reply) {
            proposedThrough.remove(session, lastSequence);
            if (reply != null) {
                callback.accept(reply);
                return;
            }
            long settledThrough = applied.state.getSettledThrough(session);
            if (settledThrough >= lastSequence) {
                replyWithVerdicts();
            } else {
                callback.accept(createOutOfOrder(settledThrough));
            }
        }

        private Reply.@Nullable Failure findRefusal(Command.Append append, long settledThrough) {
            Reply.Failure refusal = context.admission().findRefusal(replica.getMembership());
            if (refusal != null) {
                return refusal;
            }
            long acceptedThrough = Math.max(settledThrough, proposedThrough.getOrDefault(session, 0L));
            if (firstSequence > acceptedThrough + 1) {
                return createOutOfOrder(acceptedThrough);
            }
            return growth.findRefusal(
                    append,
                    countThrough(lastSequence),
                    countThrough(Math.min(acceptedThrough, lastSequence)),
                    destinationRefusal);
        }

        private int countThrough(long sequence) {
            return (int) (sequence - firstSequence + 1);
        }

        private Reply.Failure createOutOfOrder(long acceptedThrough) {
            return new Reply.Failure(
                    ErrorCode.OUT_OF_ORDER,
                    "sequence=" + firstSequence + " leaves a gap; first send or resolve sequence="
                            + (acceptedThrough + 1));
        }

        private void replyWithVerdicts() {
            byte[] batch = command instanceof Command.Append append ? append.batch() : null;
            int count = countThrough(lastSequence);
            applied.reader.findVerdicts(session, firstSequence, count, batch, appliedRecords, reply -> {
                context.metrics().countNeverVerdicts(reply);
                callback.accept(reply);
            });
        }
    }
}
