package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.keys.KeyLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The base of directed tests of idempotency keys. */
abstract class KeyScenario extends Scenario {
    final KeyedPayment createKeyed() {
        return KeyedPayment.createUnordered(simulation.context, createPayment(SHARD));
    }

    final KeyedPayment createOrdered() {
        return KeyedPayment.createOrdered(simulation.context, createPayment(SHARD));
    }

    final List<KeyedPayment> commitKeys(int count, Supplier<KeyedPayment> factory) {
        List<KeyedPayment> payments = Stream.generate(factory).limit(count).toList();
        payments.forEach(payment -> assertThat(settle(payment.createAppend())).isEqualTo(RecordVerdict.Status.APPLIED));
        return payments;
    }

    final RecordVerdict.Status settle(Request request) {
        return RecordVerdict.ofFirstRecord(callWithRetries(request, SHARD)).status();
    }

    /** Returns the status of a verdict, or the code of a failure. */
    final Object awaitAnswer(CompletableFuture<Reply> call) {
        return awaitReply(call) instanceof Reply.Failure failure
                ? failure.code()
                : RecordVerdict.ofFirstRecord(call.join()).status();
    }

    /** Returns the {@link #awaitAnswer} of each append of a batch. */
    final List<Object> awaitAnswers(CompletableFuture<Reply> call, int appendCount) {
        return KeyedAppends.splitReply(awaitReply(call), appendCount).stream()
                .map(CompletableFuture::completedFuture)
                .map(this::awaitAnswer)
                .toList();
    }

    final void assertDuplicates(List<KeyedPayment> payments) {
        assertThat(payments).allMatch(payment -> settle(payment.createAppend()) == RecordVerdict.Status.DUPLICATE);
    }

    final Request createAbandonment(long abandonedCount) {
        Reply.ShardInfo info = (Reply.ShardInfo) callWithRetries(new Request.Describe(), SHARD);
        return new Command.AbandonKeys(info.generation(), abandonedCount, info.readIndex());
    }

    final void saveSnapshot(int nodeId) {
        Replica replica = getReplica(nodeId);
        long index = cluster.getLog(SHARD).getLastIndex();
        simulation.waitUntil(
                "replica-idle",
                () -> replica.getAppliedIndex() >= index
                        && !replica.getSnapshots().isSaving());
        replica.saveSnapshot();
        simulation.waitUntil(
                "snapshot-saved", () -> replica.getSnapshots().getLatest().index() >= index);
    }

    /** Stops all nodes, and starts {@code nodeIds} without their runs. */
    final void loseRuns(List<Integer> nodeIds) {
        loseRuns(nodeIds, name -> true);
    }

    final void loseRuns(List<Integer> nodeIds, Predicate<String> nameFilter) {
        ALL_NODE_IDS.forEach(this::saveSnapshot);
        crashNodes(ALL_NODE_IDS);
        nodeIds.forEach(nodeId ->
                deleteFiles(nodeId, listRuns(nodeId).stream().filter(nameFilter).toList()));
        startNodes(nodeIds);
        commitPayments(1);
        events.runFor(3000);
    }

    final void setRetention(long retentionMillis) {
        changeSetting(Setting.KEY_RETENTION_MILLIS, retentionMillis);
    }

    final void changeSetting(Setting setting, long value) {
        simulation.operator.setSetting(setting, value);
        events.runFor(3500);
        assertThat(cluster.getMetadata().getSetting(setting)).isEqualTo(value);
    }

    final long getHorizonMillis() {
        return cluster.getLog(SHARD).getState().getKeys().getHorizonMillis();
    }

    final KeyLookup lookUpOnLeader(KeyedPayment payment) {
        CompletableFuture<KeyLookup> lookup = new CompletableFuture<>();
        cluster.getNode(1)
                .getProcess()
                .getStorage()
                .getShards()
                .get(SHARD)
                .getKeyIndex()
                .lookUpKey(payment.getKeyId(), lookup::complete);
        simulation.waitUntil("lookup-ends", lookup::isDone);
        return lookup.join();
    }

    final List<String> listRuns(int nodeId) {
        return cluster.getNode(nodeId).disk.getFiles().listFiles().stream()
                .filter(name -> name.startsWith("keys_"))
                .toList();
    }

    final void deleteFiles(int nodeId, List<String> names) {
        MemoryDisk files = cluster.getNode(nodeId).disk.getFiles();
        files.retainFiles(
                files.listFiles().stream().filter(name -> !names.contains(name)).toList());
        cluster.replicaChecker.forgetDisk(nodeId);
    }
}
