package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryResultScenarioTest extends Scenario {
    @Test
    void replyKeepsItsBytesWhenTheMachineReusesItsArray() {
        List<byte[]> machineResults = new ArrayList<>();
        DivergentMachine.observeQueryResults(getReplica(1), machineResults::add);
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Request query = new Request.Query(LedgerQuery.encodeBalances(new long[] {1}));
        cluster.getNode(1).getProcess().submit(node -> getReplica(1).serve(query, reply::complete));
        Reply.Value value = (Reply.Value) awaitReply(reply);
        byte[] expected = machineResults.get(0).clone();

        Arrays.fill(machineResults.get(0), (byte) -1);

        assertThat(value.bytes()).isEqualTo(expected);
    }

    @Test
    void queriesExpireUnexecutedBehindLargeResults() {
        NodeProcess leader = cluster.getNode(1).getProcess();
        List<Long> executionMillis = new ArrayList<>();
        DivergentMachine.observeQueryResults(getReplica(1), result -> {
            executionMillis.add(events.getNowMillis());
            // Each flush with results takes this long.
            events.scheduleMillis(30, leader.pause()::heal);
        });
        Request query = new Request.Query(LedgerQuery.encodeBalances(
                LongStream.rangeClosed(1, LedgerQuery.MAX_ACCOUNTS).toArray()));
        SortedMap<Integer, Reply> repliesByQuery = new TreeMap<>();
        int queryCount = 2000;
        long startMillis = events.getNowMillis();

        leader.submit(node -> IntStream.range(0, queryCount)
                .forEach(index -> getReplica(1).serve(query, reply -> repliesByQuery.put(index, reply))));
        simulation.waitUntil("queries-answered", () -> repliesByQuery.size() == queryCount);

        assertThat(Collections.max(executionMillis) - startMillis).isBetween(900L, 1200L);
        assertThat(repliesByQuery.headMap(executionMillis.size()).values()).allMatch(Reply.Value.class::isInstance);
        assertThat(repliesByQuery.tailMap(executionMillis.size()).values())
                .isNotEmpty()
                .allMatch(reply -> reply instanceof Reply.Failure failure
                        && failure.code() == ErrorCode.UNAVAILABLE
                        && failure.message().contains("waited behind large results"));
        DivergentMachine.observeQueryResults(getReplica(1), result -> {});
    }
}
