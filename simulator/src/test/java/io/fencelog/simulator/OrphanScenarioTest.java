package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Sharding;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.node.metadata.MetadataMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.replica.Replica;
import io.fencelog.replica.dataloss.OrphanStatus;
import io.fencelog.replica.state.RecoveryStage;
import io.fencelog.storage.segment.HistoryGap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards on disjoint nodes, with one account each. The source loses transfers that the destination may have credited. */
class OrphanScenarioTest {
    private static final int DESTINATION = 0;
    private static final int SOURCE = 1;
    private static final long INITIAL_BALANCE = 1000;

    private Simulation simulation;
    private SimulatedCluster cluster;
    private GenerationChecker checker;
    private RecoveryOperator operator;

    @BeforeEach
    void startDefaultCluster() {
        startCluster(Release.CURRENT);
    }

    @Test
    void orphanRefusesItsKeyForGoodWhileAnUncreditedTransferIsReplayed() {
        KeyedPayment surviving = commitTransfer(SOURCE, 1);
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 21);
        ActiveFault fault = dropDeliveries(DESTINATION);
        KeyedPayment uncredited = commitTransfer(SOURCE, 300);
        recoverFromSurvivors(SOURCE);
        fault.heal();
        awaitReplays(SOURCE);

        assertLost(new Request.Replay(orphan.createAppend()));
        assertLost(new Request.Replay(orphan.createResolve()));
        assertThat(replayTransfer(surviving)).isInstanceOf(Reply.Verdicts.class);
        assertThat(replayTransfer(uncredited)).isInstanceOf(Reply.Applied.class);
        openSource();
        simulation.healAll();
        operator.awaitConvergence();
        callShard(SOURCE, new Request.TransferLeader(getPlacement(SOURCE).get(0)));

        Stream.of(orphan.createAppend(), orphan.createResolve(), orphan.createLookup())
                .forEach(this::assertLost);
        awaitBalance(DESTINATION, 321);
    }

    @Test
    void searchThatACrashInterruptsStoresEachKeyOnce() {
        stopSurvivor(SOURCE);
        List<KeyedPayment> orphans =
                Stream.generate(() -> commitTransfer(SOURCE, 1)).limit(600).toList();
        awaitBalance(DESTINATION, orphans.size());
        recoverFromSurvivors(SOURCE);
        simulation.waitUntil("keys-stored", () -> countSourceKeys() > 1);
        assertThat(countSourceKeys()).isLessThan(orphans.size());
        getSurvivor(SOURCE).crash(SimulatedNode.CrashMode.POWER_LOSS);
        getSurvivor(SOURCE).start();
        awaitReplays(SOURCE);
        openSource();

        orphans.forEach(orphan -> assertLost(orphan.createAppend()));
        assertThat(countSourceKeys()).isEqualTo(1 + orphans.size());
    }

    @Test
    void delayedDeliveryOfTheLostLeaderIsRefused() {
        stopSurvivor(SOURCE);
        List<PeerMessage.Deliveries> delayed = new ArrayList<>();
        ActiveFault fault = cluster.network.dropPackets(
                packet -> packet.message() instanceof PeerMessage.Deliveries deliveries && delayed.add(deliveries));
        KeyedPayment transfer = commitTransfer(SOURCE, 20);
        simulation.waitUntil(
                "delivery-sent", () -> delayed.stream().anyMatch(deliveries -> deliveries.commands().length > 0));
        recoverFromSurvivors(SOURCE);
        fault.heal();
        awaitReplays(SOURCE);

        NodeProcess receiver = cluster.findLeader(DESTINATION).orElseThrow().getProcess();
        delayed.forEach(deliveries -> receiver.submit(node -> node.onPeerMessage(deliveries.originId(), deliveries)));
        simulation.context.events().runFor(500);

        assertThat(replayTransfer(transfer)).isInstanceOf(Reply.Applied.class);
        callShard(SOURCE, new Request.AwaitDelivery(DESTINATION, 1, getSourceGeneration()));
        assertThat(getBalanceChange(DESTINATION)).isEqualTo(20);
    }

    @Test
    void replaysWaitForARedeliveryThatCannotBeSkipped() {
        stopSurvivor(SOURCE);
        commitTransfer(DESTINATION, 500);
        awaitBalance(SOURCE, 500);
        simulation.context.events().runFor(2000);
        ActiveFault fault = dropDeliveries(SOURCE);
        recoverFromSurvivors(SOURCE);

        assertThat(skipOrphans()).isInstanceOf(Reply.Failure.class);
        assertSearchWaits(new OrphanStatus(0, 0, List.of(DESTINATION), List.of()));
        fault.heal();
        awaitReplays(SOURCE);

        assertThat(getBalanceChange(SOURCE)).isEqualTo(500);
    }

    @Test
    void trimmedOrphanWaitsForTheOperator() {
        stopSurvivor(SOURCE);
        commitTransfer(SOURCE, 1);
        awaitBalance(DESTINATION, 1);
        callShard(
                DESTINATION, new Command.Trim(getLeader(DESTINATION).getState().getEndOffset()));
        KeyedPayment retained = commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 21);
        recoverFromSurvivors(SOURCE);

        assertSearchWaits(new OrphanStatus(1, 1, List.of(), List.of()));
        assertSkipAllowsOnlyReplays();
        assertLost(new Request.Replay(retained.createAppend()));
    }

    @Test
    void orphanOfTheEarlierFormatWaitsForTheOperator() {
        startCluster(Release.FORMAT_2);
        stopSurvivor(SOURCE);
        commitTransfer(SOURCE, 1);
        awaitBalance(DESTINATION, 1);
        new Upgrade(simulation).restartNodes();
        simulation.pollUntil(
                "shards-serve", () -> operator.findOpenLeader(DESTINATION).isPresent());
        recoverFromSurvivors(SOURCE);

        assertSearchWaits(new OrphanStatus(0, 1, List.of(), List.of()));
        assertSkipAllowsOnlyReplays();
    }

    @Test
    void unreachableDestinationWaitsForTheOperator() {
        stopSurvivor(SOURCE);
        commitTransfer(SOURCE, 1);
        awaitBalance(DESTINATION, 1);
        cluster.network.dropPackets(
                packet -> packet.message() instanceof RaftMessage message && message.shard() == DESTINATION);
        recoverFromSurvivors(SOURCE);

        assertSearchWaits(new OrphanStatus(0, 0, List.of(), List.of(DESTINATION)));
        assertSkipAllowsOnlyReplays();
    }

    @Test
    void missingRecordsOfTheDestinationCannotBeSkippedUntilTheyAreAbandoned() {
        stopSurvivor(SOURCE);
        commitTransfer(SOURCE, 1);
        awaitBalance(DESTINATION, 1);
        for (int index = 0; index < 300; index++) {
            commitOperation(new LedgerOperation.Deposit(getAccount(DESTINATION), 1));
        }
        List<SimulatedNode> nodes =
                getPlacement(DESTINATION).stream().map(cluster::getNode).toList();
        nodes.forEach(node -> node.findReplica(DESTINATION).orElseThrow().saveSnapshot());
        simulation.context.events().runFor(1000);
        for (SimulatedNode node : nodes) {
            node.crash(SimulatedNode.CrashMode.KILL);
            node.disk
                    .getFiles()
                    .retainFiles(node.disk.getFiles().listFiles().stream()
                            .filter(name -> !name.startsWith("segment_" + DESTINATION + "_"))
                            .toList());
        }
        nodes.forEach(SimulatedNode::start);
        simulation.context.events().runFor(3000);

        recoverFromSurvivors(SOURCE);

        assertSearchWaits(new OrphanStatus(0, 0, List.of(DESTINATION), List.of()));
        assertThat(skipOrphans()).isInstanceOf(Reply.Failure.class);
        for (HistoryGap gap : getLeader(DESTINATION).getStatus().lostRecords()) {
            checker.recordAbandonedGap(DESTINATION, gap);
            callShard(
                    DESTINATION,
                    new Command.AbandonRecords(gap.fromIndex(), gap.toIndex(), gap.fromOffset(), gap.endOffset()));
        }
        assertSearchWaits(new OrphanStatus(0, 1, List.of(), List.of()));
        assertSkipAllowsOnlyReplays();
    }

    @Test
    void bothEndsLoseHistory() {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTransfer(SOURCE, 1);
        commitTransfer(DESTINATION, 20);
        awaitBalance(DESTINATION, 1 - 20);
        stopSurvivor(DESTINATION);
        List<KeyedPayment> lostAtBothEnds = List.of(commitTransfer(SOURCE, 300), commitTransfer(DESTINATION, 100));
        awaitBalance(DESTINATION, 1 - 20 + 300 - 100);
        recoverFromSurvivors(SOURCE, DESTINATION);
        awaitReplays(SOURCE);
        awaitReplays(DESTINATION);

        assertThat(getBalanceChange(SOURCE)).isEqualTo(20);
        assertLost(new Request.Replay(orphan.createAppend()));
        assertThat(lostAtBothEnds.stream().map(this::replayTransfer)).hasOnlyElementsOfType(Reply.Applied.class);
        awaitBalance(DESTINATION, 1 - 20 + 300 - 100);
        awaitBalance(SOURCE, 20 - 300 + 100);
    }

    @Test
    void replayUnderTheRequestIdOfAnOrphanedSessionTransferIsRefused() {
        stopSurvivor(SOURCE);
        Payment transfer = commitSessionTransfer();
        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);

        assertLost(new Request.Replay(createAppend(transfer, "engine:1:1:1")));
        assertThat(callShard(SOURCE, new Request.Replay(createAppend(createTransfer(1), "engine:1:1:2"))))
                .isInstanceOf(Reply.Applied.class);
    }

    @Test
    void replayOfASkippedOrphanIsRefusedForGood() {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 20);
        callShard(
                DESTINATION, new Command.Trim(getLeader(DESTINATION).getState().getEndOffset()));
        recoverFromSurvivors(SOURCE);
        assertSearchWaits(new OrphanStatus(0, 1, List.of(), List.of()));
        assertSkipAllowsOnlyReplays();
        getLeader(SOURCE).saveSnapshot();
        simulation.context.events().runFor(1000);
        getSurvivor(SOURCE).crash(SimulatedNode.CrashMode.KILL);
        getSurvivor(SOURCE).start();

        assertLost(new Request.Replay(orphan.createAppend()));
        assertLost(new Request.Replay(createAppend(createTransfer(1), "repair:earlier")));
        callShard(
                SOURCE,
                new Request.Replay(createAppend(createTransfer(1), "repair:" + getSourceGeneration() + ":unpaid")));
        openSource();

        acceptKeyLoss();
        assertLost(orphan.createAppend());
        commitTransfer(SOURCE, 300);
        awaitBalance(DESTINATION, 321);
    }

    @ParameterizedTest
    @ValueSource(ints = {DESTINATION, ClusterMetadata.METADATA_SHARD})
    void recoveryNeedsNoLinkToTheLeaderOfAnotherShard(int otherShard) {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 20);
        int survivorId = getSurvivor(SOURCE).id;
        int leaderId = cluster.findLeader(otherShard).orElseThrow().id;
        assertThat(leaderId).isNotIn(getPlacement(SOURCE));
        cluster.network.dropPackets(packet -> packet.hasEndpoint(survivorId) && packet.hasEndpoint(leaderId));

        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);

        assertLost(new Request.Replay(orphan.createAppend()));
    }

    @Test
    void retentionKeepsOrphansUntilTheirSourceOpens() {
        stopSurvivor(SOURCE);
        commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 20);
        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);

        exceedDestinationRetention();
        simulation.context.events().runFor(5000);

        assertThat(getLeader(DESTINATION).getState().getTrimOffset()).isZero();
        openSource();
        simulation.waitUntil(
                "retention-resumes", () -> getLeader(DESTINATION).getState().getTrimOffset() > 0);
    }

    @Test
    void laterCreditsReachASkippedDestinationOnceItsOrphansAreStored() {
        stopSurvivor(SOURCE);
        Payment orphan = commitSessionTransfer();
        ActiveFault outage = recoverWithoutDestination();
        commitTransfer(SOURCE, 300);

        outage.heal();

        awaitBalance(DESTINATION, 320);
        assertLost(createAppend(orphan, "engine:1:1:1"));
    }

    @Test
    void repetitionOfAnOrphanIsDisputedWhenASkippedDestinationReturns() {
        stopSurvivor(SOURCE);
        Payment orphan = commitSessionTransfer();
        ActiveFault outage = recoverWithoutDestination();
        callShard(SOURCE, createAppend(orphan, "engine:1:1:1"));

        outage.heal();
        callShard(SOURCE, new Request.AwaitDelivery(DESTINATION, 1, getSourceGeneration()));

        assertThat(getBalanceChange(DESTINATION)).isEqualTo(20);
        commitTransfer(SOURCE, 300);
        awaitBalance(DESTINATION, 320);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orphanIsMatchedAsByTheMajorityIfTheLeaderRebuildsOtherMessages(boolean throwsException) {
        ActiveFault outage = repeatOrphanWithoutDestination();
        if (throwsException) {
            DivergentMachine.setRecoveryFailure(getLeader(SOURCE), true);
        } else {
            DivergentMachine.omitRecoveredMessages(getLeader(SOURCE));
        }

        outage.heal();

        assertThat(awaitUnmatchedOrphans()).isEmpty();
    }

    @Test
    void orphanIsUnmatchedIfEveryVoterFailsToRebuildItsMessage() {
        ActiveFault outage = repeatOrphanWithoutDestination();
        getSourceVoters().forEach(replica -> DivergentMachine.setRecoveryFailure(replica, true));

        outage.heal();

        assertThat(awaitUnmatchedOrphans()).hasSize(1);
    }

    @Test
    void orphanIsSettledOnlyOnceAMajorityHasRebuiltItsMessage() {
        ActiveFault outage = repeatOrphanWithoutDestination();
        ActiveFault loss = cluster.network.dropPackets(packet -> packet.message() instanceof RaftMessage.QueryCheck);

        outage.heal();
        simulation.context.events().runFor(8000);

        assertThat(getLeader(SOURCE).getState().getOrphans().getSettledRanges(DESTINATION))
                .isEmpty();
        loss.heal();
        assertThat(awaitUnmatchedOrphans()).isEmpty();
    }

    @Test
    void displacedMessageHasNoVerdictBeforeItIsDisputed() {
        stopSurvivor(SOURCE);
        ActiveFault fault = dropDeliveries(DESTINATION);
        commitTransfer(SOURCE, 20);
        simulation.context.events().runFor(2000);
        recoverFromSurvivors(SOURCE);
        fault.heal();
        awaitReplays(SOURCE);
        openSource();
        commitTransfer(SOURCE, 3);
        awaitBalance(DESTINATION, 3);
        getSurvivor(SOURCE).crash(SimulatedNode.CrashMode.KILL);
        cluster.network.dropPackets(packet -> packet.message() instanceof Message.Call call
                && (call.request() instanceof Command.RestartStream || call.request() instanceof Request.Relay));
        cluster.getNode(getPlacement(SOURCE).get(0)).start();
        simulation.context.events().runFor(2000);
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE,
                new GenerationPlanner.Decision(
                        Set.of(SOURCE), Set.copyOf(getPlacement(SOURCE).subList(1, 3)), false));
        simulation.waitUntil(
                "generation-starts", () -> operator.findOpenLeader(SOURCE).isPresent());
        assertThat(getLeader(SOURCE).getState().describePair(DESTINATION).getLastSent())
                .isEqualTo(new MessageRange(0, 1, 1));

        CompletableFuture<Reply> reply =
                checker.sendCall(SOURCE, new Request.AwaitDelivery(DESTINATION, 1, Generation.UNSPECIFIED));
        simulation.context.events().runFor(3000);

        assertThat(reply).isNotDone();
    }

    @Test
    void firstCreditAfterAnUpgradeIsPaidDespiteAnEarlierOrphan() {
        createOrphanInFormat2();
        ActiveFault fault = cluster.network.dropPackets(packet -> packet.message() instanceof Message.Call call
                && (call.request() instanceof Request.DescribePair || call.request() instanceof Request.Relay));
        new Upgrade(simulation).restartNodes();
        awaitCurrentFormat();

        commitTransfer(SOURCE, 300);
        fault.heal();

        awaitBalance(DESTINATION, 320);
    }

    @Test
    void orphanFromBeforeAnUpgradeRefusesNoReplayOfALaterRecovery() {
        createOrphanInFormat2();
        new Upgrade(simulation).restartNodes();
        awaitCurrentFormat();

        assertNextRecoveryAcceptsReplays();
    }

    @Test
    void replayOfASkippedOrphanIsRefusedOnAnOpenShard() {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTrimmedTransfer();
        recoverFromSurvivors(SOURCE);
        assertSearchWaits(new OrphanStatus(0, 1, List.of(), List.of()));
        assertSkipAllowsOnlyReplays();
        openSource();
        acceptKeyLoss();

        assertLost(new Request.Replay(orphan.createAppend()));
        assertLost(orphan.createAppend());
        assertNextRecoveryAcceptsReplays();
    }

    @Test
    void retryAndResolveOfASkippedOrphanAreRefusedWhileNewRequestsCommit() {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTrimmedTransfer();
        recoverFromSurvivors(SOURCE);
        assertSearchWaits(new OrphanStatus(0, 1, List.of(), List.of()));
        assertSkipAllowsOnlyReplays();
        openSource();
        getLeader(SOURCE).saveSnapshot();
        simulation.context.events().runFor(61_000);
        getSurvivor(SOURCE).crash(SimulatedNode.CrashMode.KILL);
        getSurvivor(SOURCE).start();

        assertLost(orphan.createAppend());
        assertLost(new KeyedPayment(createTransfer(1), "unanswered").createResolve());
        long futureMillis = SimulatedClock.getTrueWallMillis(simulation.context.events()) + 3_600_000;
        assertLost(createAppend(createTransfer(1), KeyTimes.createOrderedKey(futureMillis, new UUID(0, 0))));
        commitOperation(new LedgerOperation.Deposit(getAccount(SOURCE), 1));
        callShard(SOURCE, createAppend(createTransfer(1), "repair:" + getSourceGeneration() + ":unpaid"));
        callShard(
                SOURCE,
                KeyedPayment.createOrdered(simulation.context, createTransfer(2))
                        .createAppend());
        acceptKeyLoss();

        assertLost(orphan.createAppend());
        callShard(SOURCE, createAppend(createTransfer(300), "new"));
        awaitBalance(DESTINATION, 323);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfASkippedOrphanWithATimeInItsKeyIsRefusedPermanently(boolean isResolve) {
        Set<Integer> lostNodeIds = Set.copyOf(getPlacement(SOURCE).subList(0, 2));
        KeyedPayment orphan = skipOrphanWithOrderedKey();
        assertLost(isResolve ? orphan.createResolve() : orphan.createAppend());

        acceptKeyLoss();
        callShard(SOURCE, Command.OpenShard.createCommand(getSourceGeneration(), 1, lostNodeIds));

        assertLost(orphan.createAppend());
    }

    @Test
    void keyThatFollowsTheAcceptanceCommitsWhileTheLeaderHasStaleMetadata() {
        skipOrphanWithOrderedKey();
        int leaderId = getSurvivor(SOURCE).id;
        assertThat(getPlacement(ClusterMetadata.METADATA_SHARD)).doesNotContain(leaderId);
        cluster.network.dropPackets(
                packet -> packet.hasEndpoint(leaderId) && packet.message() instanceof PeerMessage.TopologyPoll);
        acceptKeyLoss();
        assertThat(getSurvivor(SOURCE)
                        .getProcess()
                        .getNode()
                        .getStatus()
                        .metadata()
                        .getSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS))
                .isZero();

        callShard(SOURCE, createAppend(createTransfer(300), "new"));
    }

    @Test
    void keyLossOfAnEarlierRecoveryLeavesAReplayUnsettled() {
        skipOrphanWithOrderedKey();
        recoverSourceAgain();
        Request replay = new Request.Replay(createAppend(createTransfer(300), "unpaid"));
        assertLost(replay);

        acceptKeyLoss();

        callShard(SOURCE, replay);
        awaitBalance(DESTINATION, 320);
    }

    @Test
    void keyLossOfAnEarlierRecoveryRefusesOnlyTheReplaysOfEarlierSessions() {
        skipOrphanWithOrderedKey();
        long laterEpoch = Generation.getBase(getSourceGeneration()) + 1;
        recoverSourceAgain();

        assertLost(new Request.Replay(createAppend(createTransfer(1), "engine:1:1:1")));
        callShard(SOURCE, new Request.Replay(createAppend(createTransfer(300), "engine:1:" + laterEpoch + ":1")));
        awaitBalance(DESTINATION, 320);
    }

    @Test
    void replayOfASurvivingSessionRequestIsRefused() {
        Payment transfer = commitSessionTransfer();
        stopSurvivor(SOURCE);
        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);

        assertThat(checker.awaitReply(SOURCE, new Request.Replay(createAppend(transfer, "engine:1:1:1"))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
        callShard(SOURCE, new Request.Replay(createAppend(createTransfer(300), "engine:1:1:2")));
        assertThat(checker.awaitReply(SOURCE, new Request.Replay(createAppend(createTransfer(1), "engine:1:1:1"))))
                .isInstanceOf(Reply.Failure.class);
        long otherAccount = LongStream.iterate(getAccount(SOURCE) + 1, account -> account + 1)
                .filter(account -> Payment.create(simulation.context, new LedgerOperation.Deposit(account, 1), 0)
                                .shard()
                        == SOURCE)
                .findFirst()
                .orElseThrow();
        Payment fee = Payment.create(simulation.context, new LedgerOperation.Deposit(otherAccount, 1), 0);
        callShard(SOURCE, new Request.Replay(createAppend(fee, "engine:1:1:1")));
        awaitBalance(DESTINATION, 320);
    }

    @Test
    void replayOfARepairOfAnUndoneOrphanIsRefused() {
        stopSurvivor(SOURCE);
        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);
        Payment deposit = Payment.create(simulation.context, new LedgerOperation.Deposit(getAccount(SOURCE), 20), 0);

        assertThat(checker.awaitReply(
                        SOURCE, new Request.Replay(createAppend(deposit, "repair:shard:1:900000000000000000:1"))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("is no lost orphan"));
    }

    @Test
    void replayOfARepairAtTheSourceIsRefused() {
        stopSurvivor(SOURCE);
        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);

        assertThat(checker.awaitReply(
                        SOURCE,
                        new Request.Replay(createAppend(createTransfer(20), "repair:shard:0:900000000000000001:1"))))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("send it to that shard"));
    }

    @Test
    void replayOfACorrectionOfAnEarlierGenerationIsRefused() {
        skipOrphanWithOrderedKey();
        acceptKeyLoss();
        Request replay =
                new Request.Replay(createAppend(createTransfer(1), "repair:" + getSourceGeneration() + ":rent"));
        recoverSourceAgain();

        assertThat(checker.awaitReply(SOURCE, replay))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
        callShard(
                SOURCE,
                new Request.Replay(createAppend(createTransfer(1), "repair:" + getSourceGeneration() + ":rent")));
    }

    @Test
    void retryOfATrimmedOrphanIsRefusedAfterItsDestinationReturns() {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTrimmedTransfer();
        recoverWithoutDestination().heal();
        simulation.context.events().runFor(10_000);

        assertLost(orphan.createAppend());
    }

    @Test
    void orphanAtAnUnreachableDestinationIsNotResolvedAsNever() {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 20);
        recoverWithoutDestination();

        assertLost(orphan.createResolve());
        assertThat(getSurvivor(SOURCE).getProcess().getNode().getStatus().toString())
                .contains("acceptedKeyLossMillis");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upgradeBeforeTheReplaysRepeatsTheSearch(boolean hasOrphan) {
        startCluster(Release.FORMAT_3);
        stopSurvivor(SOURCE);
        KeyedPayment transfer = hasOrphan ? commitTrimmedTransfer() : new KeyedPayment(createTransfer(20), "unpaid");
        recoverFromSurvivors(SOURCE);
        // What release 1e01aa45 logged for --skip-orphans.
        long generation = getSourceGeneration();
        getLeader(DESTINATION).propose(new Command.CloseStreams(SOURCE, generation, 0, 0));
        getLeader(SOURCE).propose(new Command.FinishOrphans(generation));
        awaitReplays(SOURCE);
        simulation.healAll();
        new Upgrade(simulation).restartNodes();

        if (hasOrphan) {
            assertLost(new Request.Replay(transfer.createAppend()));
        } else {
            replayTransfer(transfer);
        }
        awaitBalance(DESTINATION, 20);
    }

    @Test
    void idlePairIsReviewedBeforeItsNextCredit() {
        stopSurvivor(SOURCE);
        commitTrimmedTransfer();
        recoverWithoutDestination().heal();
        simulation.context.events().runFor(10_000);
        acceptKeyLoss();

        commitTransfer(SOURCE, 300);

        awaitBalance(DESTINATION, 320);
    }

    @Test
    void retentionContinuesWhileAnOpenedShardIsDown() {
        stopSurvivor(SOURCE);
        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);
        openSource();
        cluster.network.dropPackets(packet -> packet.hasEndpoint(getSurvivor(SOURCE).id));

        exceedDestinationRetention();

        simulation.waitUntil(
                "retention-continues", () -> getLeader(DESTINATION).getState().getTrimOffset() > 0);
    }

    private void changeSetting(String key, long value) {
        long version = ((MetadataMachine)
                        getLeader(ClusterMetadata.METADATA_SHARD).getMachine())
                .getMetadata()
                .version();
        callShard(
                ClusterMetadata.METADATA_SHARD,
                new Command.Administer(new MetadataChange.SetSetting(version, key, value).encode()));
    }

    private void exceedDestinationRetention() {
        changeSetting(Setting.RETENTION_BYTES.getKey(), 1);
        for (int index = 0; index < 500; index++) {
            commitOperation(new LedgerOperation.Deposit(getAccount(DESTINATION), 1));
        }
    }

    private KeyedPayment commitTrimmedTransfer() {
        KeyedPayment transfer = commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 20);
        callShard(
                DESTINATION, new Command.Trim(getLeader(DESTINATION).getState().getEndOffset()));
        return transfer;
    }

    private void createOrphanInFormat2() {
        startCluster(Release.FORMAT_2);
        stopSurvivor(SOURCE);
        commitTransfer(SOURCE, 20);
        awaitBalance(DESTINATION, 20);
        recoverFromSurvivors(SOURCE);
        openSource();
    }

    private void awaitCurrentFormat() {
        simulation.pollUntil(
                "formats-rise",
                () -> Stream.of(SOURCE, DESTINATION)
                        .allMatch(shard -> operator.findOpenLeader(shard)
                                .filter(leader -> leader.getState().getFormatVersion() == Release.CURRENT.formatVersion)
                                .isPresent()));
    }

    private void recoverSourceAgain() {
        simulation.healAll();
        operator.awaitConvergence();
        stopSurvivor(SOURCE);
        recoverFromSurvivors(SOURCE);
        awaitReplays(SOURCE);
    }

    /** Returns the orphan once its source is open. */
    private KeyedPayment skipOrphanWithOrderedKey() {
        stopSurvivor(SOURCE);
        KeyedPayment orphan = KeyedPayment.createOrdered(simulation.context, createTransfer(20));
        callShard(SOURCE, orphan.createAppend());
        awaitBalance(DESTINATION, 20);
        simulation.context.events().runFor(2000);
        callShard(
                DESTINATION, new Command.Trim(getLeader(DESTINATION).getState().getEndOffset()));
        recoverFromSurvivors(SOURCE);
        assertSearchWaits(new OrphanStatus(0, 1, List.of(), List.of()));
        assertSkipAllowsOnlyReplays();
        openSource();
        return orphan;
    }

    private void assertNextRecoveryAcceptsReplays() {
        recoverSourceAgain();
        callShard(SOURCE, new Request.Replay(createAppend(createTransfer(300), "unpaid")));
        awaitBalance(DESTINATION, 320);
    }

    private Payment commitSessionTransfer() {
        callShard(Sharding.getHomeShard("engine", 2), new Command.GrantEpoch("engine", 0, "nonce"));
        Payment transfer = createTransfer(20);
        callShard(SOURCE, new Command.Append(RecordBatch.encode(new SessionId("engine", 1), 1, List.of(transfer))));
        awaitBalance(DESTINATION, 20);
        return transfer;
    }

    /** Returns the outage of the destination. */
    private ActiveFault recoverWithoutDestination() {
        ActiveFault outage = cluster.network.dropPackets(
                packet -> packet.message() instanceof RaftMessage message && message.shard() == DESTINATION);
        recoverFromSurvivors(SOURCE);
        assertSearchWaits(new OrphanStatus(0, 0, List.of(), List.of(DESTINATION)));
        assertSkipAllowsOnlyReplays();
        openSource();
        return outage;
    }

    /** Commits the key of a skipped orphan again, on a source with three voters. Returns the outage of the destination. */
    private ActiveFault repeatOrphanWithoutDestination() {
        stopSurvivor(SOURCE);
        Command.Append transfer = createAppend(createTransfer(20), "rent");
        callShard(SOURCE, transfer);
        awaitBalance(DESTINATION, 20);
        ActiveFault outage = recoverWithoutDestination();
        acceptKeyLoss();
        callShard(SOURCE, transfer);
        cluster.getNodes().forEach(SimulatedNode::start);
        simulation.pollUntil("voters-return", () -> getSourceVoters().size() == 3);
        simulation.context.events().runFor(8000);
        return outage;
    }

    private List<Replica> getSourceVoters() {
        return getLeader(SOURCE).getMembership().voters().stream()
                .map(nodeId -> cluster.getNode(nodeId).findReplica(SOURCE).orElseThrow())
                .toList();
    }

    /** Returns the orphans for which the audit expects no credit, once the search has settled any. */
    private List<MessageRange> awaitUnmatchedOrphans() {
        simulation.pollUntil(
                "orphans-settled",
                () -> operator.findOpenLeader(SOURCE)
                        .filter(leader -> !leader.getState()
                                .getOrphans()
                                .getSettledRanges(DESTINATION)
                                .isEmpty())
                        .isPresent());
        return getLeader(SOURCE).getState().getOrphans().getUnmatchedRanges(DESTINATION);
    }

    private Payment createTransfer(long amount) {
        return Payment.create(
                simulation.context,
                new LedgerOperation.Transfer(getAccount(SOURCE), getAccount(DESTINATION), amount),
                0);
    }

    private static Command.Append createAppend(Payment payment, String idempotencyKey) {
        return KeyedBatch.createAppend(
                KeyId.of(payment.key(), idempotencyKey), payment.key(), payment.payload(), idempotencyKey);
    }

    private void startCluster(Release release) {
        simulation = new Simulation(Profile.createFixed(2).withNodes(9, 3), Scenario.createRandom(), release);
        cluster = simulation.cluster;
        checker = new GenerationChecker(simulation);
        operator = new RecoveryOperator(simulation);
        operator.awaitConvergence();
        commitOperation(new LedgerOperation.Deposit(getAccount(SOURCE), INITIAL_BALANCE));
        commitOperation(new LedgerOperation.Deposit(getAccount(DESTINATION), INITIAL_BALANCE));
    }

    /** Stops the replica from which {@code shard} will be recovered, once it knows that its entries are committed. */
    private void stopSurvivor(int shard) {
        simulation.context.events().runFor(500);
        getSurvivor(shard).crash(SimulatedNode.CrashMode.KILL);
    }

    private void recoverFromSurvivors(Integer... shards) {
        List<Integer> lostIds = Stream.of(shards)
                .flatMap(shard -> getPlacement(shard).stream().limit(2))
                .toList();
        lostIds.forEach(nodeId -> cluster.getNode(nodeId).crash(SimulatedNode.CrashMode.POWER_LOSS));
        Stream.of(shards).map(this::getSurvivor).forEach(SimulatedNode::start);
        simulation.context.events().runFor(2000);
        operator.startGeneration(
                RecoveryOperator.Access.ONLINE,
                new GenerationPlanner.Decision(Set.of(shards), Set.copyOf(lostIds), false));
        simulation.waitUntil(
                "generation-starts", () -> operator.findOpenLeader(SOURCE).isPresent());
    }

    private ActiveFault dropDeliveries(int destinationShard) {
        return cluster.network.dropPackets(packet -> packet.message() instanceof PeerMessage.Deliveries deliveries
                && deliveries.shard() == destinationShard);
    }

    private KeyedPayment commitTransfer(int payerShard, long amount) {
        return commitOperation(
                new LedgerOperation.Transfer(getAccount(payerShard), getAccount(1 - payerShard), amount));
    }

    private KeyedPayment commitOperation(LedgerOperation operation) {
        KeyedPayment payment = KeyedPayment.draw(simulation.context, Payment.create(simulation.context, operation, 0));
        callShard(payment.payment().shard(), payment.createAppend());
        return payment;
    }

    private Reply replayTransfer(KeyedPayment transfer) {
        return callShard(transfer.payment().shard(), new Request.Replay(transfer.createAppend()));
    }

    private Reply skipOrphans() {
        return checker.awaitReply(SOURCE, new Command.FinishOrphans(getSourceGeneration()));
    }

    private void acceptKeyLoss() {
        long lossMillis = getLeader(SOURCE).getState().getLatestRecoveryMillis();
        long startMillis = Generation.getStartMillis(getSourceGeneration());
        assertThat(lossMillis).isBetween(startMillis, startMillis + 5000);
        changeSetting("acceptedKeyLossMillis", lossMillis);
        simulation.context.events().runFor(1000);
    }

    private void openSource() {
        callShard(SOURCE, operator.createOpening(getLeader(SOURCE).getState()));
    }

    private Reply callShard(int shard, Request request) {
        Reply reply = checker.awaitReply(shard, request);
        assertThat(reply).isNotInstanceOf(Reply.Failure.class);
        return reply;
    }

    private void assertSearchWaits(OrphanStatus expected) {
        assertThat(checker.awaitReply(
                        SOURCE, operator.createOpening(getLeader(SOURCE).getState())))
                .isInstanceOf(Reply.Failure.class);
        simulation.context.events().runFor(10_000);
        assertThat(getLeader(SOURCE).getState().getRecoveryStage()).isEqualTo(RecoveryStage.ORPHANS);
        assertThat(getLeader(SOURCE).getStatus().keys().orphans()).isEqualTo(expected);
    }

    private void assertSkipAllowsOnlyReplays() {
        assertThat(skipOrphans()).isInstanceOf(Reply.Done.class);
        assertThat(getLeader(SOURCE).getState().getRecoveryStage()).isEqualTo(RecoveryStage.REPLAYS);
    }

    private void assertLost(Request request) {
        assertThat(checker.awaitReply(SOURCE, request))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.HISTORY_LOST));
    }

    private void awaitReplays(int shard) {
        simulation.waitUntil(
                "replays-allowed",
                () -> operator.findOpenLeader(shard)
                        .filter(leader -> leader.getState().getRecoveryStage() == RecoveryStage.REPLAYS)
                        .isPresent());
    }

    private void awaitBalance(int shard, long expectedChange) {
        simulation.pollUntil("credit-once", () -> getBalanceChange(shard) == expectedChange);
    }

    private long getBalanceChange(int shard) {
        Reply reply = callShard(shard, new Request.Query(LedgerQuery.encodeBalance(getAccount(shard))));
        return LedgerQuery.decodeBalance(((Reply.Value) reply).bytes()) - INITIAL_BALANCE;
    }

    private long countSourceKeys() {
        return getLeader(SOURCE).getState().getKeys().getCount();
    }

    private long getSourceGeneration() {
        return getLeader(SOURCE).getState().getLostGeneration();
    }

    private Replica getLeader(int shard) {
        return operator.findOpenLeader(shard).orElseThrow();
    }

    private SimulatedNode getSurvivor(int shard) {
        return cluster.getNode(getPlacement(shard).get(2));
    }

    private List<Integer> getPlacement(int shard) {
        return cluster.getMetadata().getPlacement(shard);
    }

    private static long getAccount(int shard) {
        return LedgerModel.findAccounts(shard, 2)[0];
    }
}
