package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Reads that would take more time, memory or disk work than their callers may have. */
class ReadLimitScenarioTest extends Scenario {
    private static final Request QUERY = new Request.Query(LedgerQuery.encodeBalances(new long[] {1}));

    @Test
    void largeQueryResultsDoNotWaitForTicks() {
        int queryCount = 1500;
        Request query = new Request.Query(LedgerQuery.encodeBalances(
                LongStream.rangeClosed(1, LedgerQuery.MAX_ACCOUNTS).toArray()));
        List<Class<?>> replyTypes = new ArrayList<>();

        cluster.getNode(1).getProcess().submit(node -> {
            for (int index = 0; index < queryCount; index++) {
                getReplica(1).serve(query, reply -> replyTypes.add(reply.getClass()));
            }
        });

        assertThat(events.runUntil(() -> replyTypes.size() == queryCount, 100)).isTrue();
        assertThat(replyTypes).allMatch(Reply.Value.class::equals);
    }

    @Test
    void pageReadsExpireBeforeTheirCallersTimeOutAndDelayNoReadOfTheNode() {
        commitPayments(300);
        events.runFor(2000);
        getReplica(1).evictLog(1 << 30, true);
        ActiveFault delay = cluster.getNode(1).disk.addDelay(20);
        List<Reply> replies = new ArrayList<>();
        CompletableFuture<Reply> ownRead = new CompletableFuture<>();

        cluster.getNode(1).getProcess().submit(node -> {
            for (int index = 0; index < 5000; index++) {
                getReplica(1).serve(new Request.Read(0, 1, 1, 0, 0), replies::add);
            }
        });
        events.runFor(50);
        cluster.getNode(1)
                .getProcess()
                .submit(node -> getReplica(1).getRecordReader().read(0, 1, 1, ownRead::complete));

        assertThat(events.runUntil(ownRead::isDone, 300)).isTrue();
        assertThat(events.runUntil(() -> replies.size() == 5000, 1000)).isTrue();
        assertThat(replies).anyMatch(Reply.Entries.class::isInstance);
        delay.heal();
    }

    @Test
    void errorInAQueryFailsOnlyThatCall() {
        for (Error error : List.of(new Error("not implemented"), new OutOfMemoryError("array length too large"))) {
            ALL_NODE_IDS.forEach(nodeId -> DivergentMachine.observeQueryResults(getReplica(nodeId), result -> {
                throw error;
            }));

            CompletableFuture<Reply> reply = new CompletableFuture<>();
            cluster.getNode(1).getProcess().submit(node -> getReplica(1).serve(QUERY, reply::complete));

            assertThat(awaitReply(reply))
                    .isEqualTo(new Reply.Failure(ErrorCode.INVALID_REQUEST, "the query failed: " + error.getMessage()));
        }
        ALL_NODE_IDS.forEach(nodeId -> DivergentMachine.observeQueryResults(getReplica(nodeId), result -> {}));
        assertThatNoException().isThrownBy(() -> MachineFailures.rethrowIfFatal(new Error("not implemented")));
    }

    @Test
    void fetchAboveTheAppliedIndexWritesNoSnapshot() {
        long snapshotIndex = getReplica(1).getSnapshots().getLatest().index();

        Reply reply = awaitReply(sendCall(1, new FetchSnapshot(0, Long.MAX_VALUE, 0, 0)));
        events.runFor(500);

        assertThat(reply).isInstanceOf(Reply.Failure.class);
        assertThat(getReplica(1).getSnapshots().getLatest().index()).isEqualTo(snapshotIndex);
    }

    @Test
    void fetchOutsideTheFileKeepsTheSharedLease() {
        for (long account = 1000; account < 2000; account++) {
            callWithRetries(new Command.GrantEpoch("client-" + account, 0, "nonce"), SHARD);
        }
        FetchSnapshot next = (FetchSnapshot) Objects.requireNonNull(
                fetchChunk(new FetchSnapshot(0, getReplica(1).getAppliedIndex(), 0, 0))
                        .findNextRequest());

        for (long position : List.of(-1L, 1L << 40)) {
            assertThat(fetchChunk(new FetchSnapshot(0, 0, next.leaseId(), position))
                            .isEmpty())
                    .isTrue();
            assertThat(fetchChunk(next).isEmpty()).isFalse();
        }
    }

    private Chunk fetchChunk(FetchSnapshot fetch) {
        return BackupLayouts.decode(Chunk.class, ((Reply.Value) callWithRetries(fetch, SHARD)).bytes());
    }
}
