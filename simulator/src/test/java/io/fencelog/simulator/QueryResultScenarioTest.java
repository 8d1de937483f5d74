package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerQuery;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
}
