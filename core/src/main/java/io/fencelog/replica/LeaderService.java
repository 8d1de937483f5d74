package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.raft.Leader;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.dataloss.DataLossService;
import io.fencelog.replica.dataloss.KeyLossFilter;
import io.fencelog.replica.serve.BackupCuts;
import io.fencelog.replica.serve.BackupDonor;
import io.fencelog.replica.serve.CheckpointRequests;
import io.fencelog.replica.serve.DeliveryWaits;
import io.fencelog.replica.serve.DestinationChecks;
import io.fencelog.replica.serve.GrowthFilter;
import io.fencelog.replica.serve.KeyExpiry;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.replica.serve.KeyedAppendBatches;
import io.fencelog.replica.serve.LeaderTask;
import io.fencelog.replica.serve.MachineDeadlines;
import io.fencelog.replica.serve.PrerequisiteKeys;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.serve.ReadQueue;
import io.fencelog.replica.serve.RequestHandlers;
import io.fencelog.replica.serve.RequestValidator;
import io.fencelog.replica.serve.SessionOpener;
import io.fencelog.replica.serve.SessionRequests;
import io.fencelog.replica.state.ShardState;
import io.fencelog.replica.transfer.CatchUp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the requests of one term, from the application of its term fence until the replica stops leading. */
final class LeaderService {
    final Leader leader;
    final ProposalQueue proposals;
    final EntryPacer pacer;
    final ReadQueue reads;
    final DeliveryWaits deliveryWaits;
    final DataLossService dataLoss;

    private final ReplicaCore replica;
    private final RaftLog log;
    private final ShardState state;
    private final Confirmation confirmation;
    private final RequestValidator validator;
    private final SessionRequests sessions;
    private final KeyRequests keys;
    private final KeyedAppendBatches keyedBatches;
    private final DestinationChecks destinations;
    private final BackupCuts backupCuts;
    private final BackupDonor backupDonor;
    private final List<LeaderTask> tasks = new ArrayList<>();
    private final RequestHandlers handlers = new RequestHandlers(this::proposeOrRead);

    LeaderService(
            ReplicaCore replica,
            ReplicaContext context,
            AppliedState applied,
            Leader leader,
            CatchUp catchUp,
            Confirmation confirmation) {
        this.leader = leader;
        this.replica = replica;
        this.confirmation = confirmation;
        log = replica.getRaft().getLog();
        state = applied.state;
        validator = new RequestValidator(
                replica.getShard(), context.host().getMetadata().shardCount());
        proposals = new ProposalQueue(context, leader, log, state);
        pacer = new EntryPacer(context.time(), log, leader);
        reads = new ReadQueue(context, applied, leader, log, confirmation.hasQueryVotes());
        CheckpointRequests checkpoints = new CheckpointRequests(applied.state, proposals, reads);
        SessionOpener opener = new SessionOpener(replica.getShard(), context.host(), proposals, replica::requestFlush);
        GrowthFilter growth = new GrowthFilter(replica, context.host());
        sessions = new SessionRequests(replica, context, applied, proposals, opener, growth);
        KeyLossFilter losses = new KeyLossFilter(replica, context);
        keys = new KeyRequests(replica, context, proposals, reads, growth, losses);
        keyedBatches = new KeyedAppendBatches(replica, context, validator, proposals, keys, losses, this::appendAlone);
        KeyExpiry keyExpiry = new KeyExpiry(replica, context, proposals);
        dataLoss = new DataLossService(replica, context, catchUp, confirmation, proposals, keys, keyExpiry, sessions);
        destinations = new DestinationChecks(replica, context, new PrerequisiteKeys(state, keys));
        deliveryWaits = new DeliveryWaits(replica, context, applied);
        backupCuts = new BackupCuts(replica, context, proposals, reads);
        backupDonor = new BackupDonor(replica, catchUp.getDonor());

        tasks.addAll(List.of(destinations, deliveryWaits, opener, checkpoints, keys, keyExpiry));
        tasks.addAll(dataLoss.getTasks());
        tasks.add(backupCuts);
        tasks.add(new MachineDeadlines(replica, context, proposals));

        handlers.add(KeyedAppends.class, keyedBatches::append);
        handlers.addReplayable(Command.Append.class, this::serveAppend);
        handlers.addReplayable(Command.Resolve.class, this::resolve);
        handlers.add(Request.LookUpKey.class, this::lookUpKey);
        handlers.add(Command.GrantEpoch.class, sessions::grantEpoch);
        handlers.add(Command.Open.class, sessions::open);
        handlers.add(Command.Close.class, sessions::close);
        handlers.add(Command.SetCheckpoint.class, checkpoints::add);
        handlers.add(Command.Administer.class, this::administer);
        handlers.add(Command.Trim.class, this::trim);
        handlers.add(Command.RestartStream.class, this::restartStream);
        handlers.add(Request.AwaitDelivery.class, deliveryWaits::awaitAtSource);
        handlers.add(Request.AwaitReceipt.class, deliveryWaits::awaitReceipt);
        handlers.add(
                Request.CheckGrowth.class, (check, callback) -> callback.accept(growth.findGrowingMessages(check)));
        handlers.add(BackupRequest.class, this::serveBackup);
        handlers.add(Request.TransferLeader.class, (transfer, callback) -> serveTransfer(transfer.nodeId(), callback));
        dataLoss.addHandlers(handlers);
    }

    void tick() {
        reads.servePolls();
        confirmation.tick();
        tasks.forEach(LeaderTask::tick);
    }

    void serve(Request request, Consumer<Reply> callback) {
        if (request instanceof Request.Replay replay) {
            serve(replay.request(), true, callback);
        } else {
            serve(request, false, callback);
        }
    }

    private void serve(Request request, boolean isReplay, Consumer<Reply> callback) {
        if (!isReplay && request instanceof Command.AbandonRecords command) {
            // Precedes the next check: a confirmed copy awaits its learners, which cannot vote while they have a gap.
            dataLoss.abandonRecords(command, callback);
            return;
        }
        if (replica.isAwaitingGeneration()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "shard=" + replica.getShard() + " is starting a new generation"));
            return;
        }
        Reply.Failure refusal = findValidationFailure(request, isReplay);
        if (refusal != null) {
            callback.accept(refusal);
        } else if (request instanceof Command command && !state.supports(command.getType())) {
            callback.accept(state.createUnsupportedFailure(command.getType()));
        } else {
            handlers.handleRequest(request, isReplay, callback);
        }
    }

    /** Answers every waiting request. Proposed commands may still commit under the next leader. */
    void stop(Reply.Failure failure) {
        tasks.forEach(task -> task.failAll(failure));
        proposals.failAll(failure);
        reads.failAll(failure);
    }

    private void proposeOrRead(Request request, Consumer<Reply> callback) {
        if (request instanceof Command command) {
            proposals.add(command, callback);
        } else {
            reads.add(request, callback);
        }
    }

    private Reply.@Nullable Failure findValidationFailure(Request request, boolean isReplay) {
        try {
            validator.checkRequest(request);
            if (isReplay) {
                RequestValidator.checkReplayable(request);
            }
            return null;
        } catch (IllegalArgumentException exception) {
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(exception.getMessage()));
        }
    }

    private void serveAppend(Command.Append append, boolean isReplay, Consumer<Reply> callback) {
        if (append.settlesKey() && !isReplay) {
            keyedBatches.append(KeyedAppends.ofCheckedAppend(append), callback);
        } else {
            checkAndAppend(append, isReplay, callback);
        }
    }

    /** Serves a keyed append that its batch cannot decide. */
    private void appendAlone(Command.Append append, Consumer<Reply> callback) {
        Reply.Failure refusal = findValidationFailure(append, false);
        if (refusal == null) {
            checkAndAppend(append, false, callback);
        } else {
            callback.accept(refusal);
        }
    }

    private void checkAndAppend(Command.Append append, boolean isReplay, Consumer<Reply> callback) {
        DestinationChecks.Appender appender =
                (checked, refusal, consumer) -> append(checked, refusal, isReplay, consumer);
        destinations.append(append, isReplay, appender, callback);
    }

    private void resolve(Command.Resolve resolve, boolean isReplay, Consumer<Reply> callback) {
        if (resolve.session().isMessageStream()) {
            deliveryWaits.awaitAtDestination(resolve, callback);
        } else if (resolve.session().isKeyed()) {
            keys.resolve(resolve, isReplay, callback);
        } else {
            sessions.resolve(resolve, callback);
        }
    }

    private void administer(Command.Administer administer, Consumer<Reply> callback) {
        if (MetadataChange.getMinFormatVersion(administer.change()) > state.getFormatVersion()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "this change needs release 0.4.0 on every replica of the metadata shard"));
        } else if (MetadataChange.findClusterVersion(administer.change()) > ClusterVersion.LATEST.number()) {
            // Every node of this release would stop.
            callback.accept(new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "the leader of the metadata shard supports at most clusterVersion="
                            + ClusterVersion.LATEST.number()));
        } else {
            proposals.add(administer, callback);
        }
    }

    private void trim(Command.Trim trim, Consumer<Reply> callback) {
        Reply.Failure refusal = dataLoss.findTrimRefusal();
        if (refusal == null) {
            proposals.add(trim, callback);
        } else {
            callback.accept(refusal);
        }
    }

    private void restartStream(Command.RestartStream restart, Consumer<Reply> callback) {
        if (backupCuts.isHoldingMessages()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "a backup holds the messages of shard=" + replica.getShard()));
        } else {
            proposals.add(restart, callback);
        }
    }

    private void serveBackup(BackupRequest request, Consumer<Reply> callback) {
        if (!state.hasMessages()) {
            callback.accept(
                    new Reply.Failure(ErrorCode.UNAVAILABLE, "a backup needs release 0.4.0 or later on every node"));
        } else if (request instanceof BackupRequest.HoldMessages hold) {
            callback.accept(backupCuts.holdMessages(hold));
        } else if (request instanceof BackupRequest.TakeCut cut) {
            backupCuts.takeCut(cut, callback);
        } else {
            backupDonor.serveRequest((BackupRequest.OfGeneration) request, callback);
        }
    }

    private void append(
            Command.Append append,
            DestinationChecks.@Nullable Refusal refusal,
            boolean isReplay,
            Consumer<Reply> callback) {
        if (KeyedBatch.isKeyed(append.batch())) {
            dataLoss.appendKeyed(append, refusal, isReplay, callback);
        } else {
            sessions.append(append, refusal, callback);
        }
    }

    /** Any linearizable read confirms that the index holds every key that was committed before. */
    private void lookUpKey(Request.LookUpKey lookup, Consumer<Reply> callback) {
        reads.add(new Request.Describe(), reply -> {
            if (reply instanceof Reply.Failure) {
                callback.accept(reply);
            } else {
                keys.lookUpKey(lookup, callback);
            }
        });
    }

    /** A deposed leader must not report that it leads. */
    private void serveTransfer(int nodeId, Consumer<Reply> callback) {
        if (nodeId == leader.getLeaderId()) {
            reads.add(
                    new Request.Describe(),
                    reply -> callback.accept(reply instanceof Reply.Failure ? reply : new Reply.Done()));
        } else {
            callback.accept(transferTo(nodeId));
        }
    }

    private Reply transferTo(int nodeId) {
        List<Integer> voters = log.getMembership().voters();
        if (!voters.contains(nodeId)) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST, "node=" + nodeId + " is not one of the voters " + voters);
        }
        return leader.transferTo(nodeId) || leader.isTransferring()
                ? new Reply.Failure(ErrorCode.LEADER_CHANGED, "a leadership transfer is in progress")
                : new Reply.Failure(ErrorCode.UNAVAILABLE, "node=" + nodeId + " is unreachable or has not caught up");
    }
}
