package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.server.http.JsonIntegers;
import io.fencelog.testkit.EmbeddedCluster;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Integers beyond 2^53 - 1, which a JavaScript client rounds. */
class HttpIntegersTest {
    @Test
    void refusesRoundedAccountAndPaysQuotedAccount() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine("ledger")
                .start()) {
            JsonClient node = JsonClient.of(cluster, 1);
            node.openFirstSession("a");
            node.call("POST /v1/ledger/deposits", "{'requestId':'a:0:1:1','account':1,'amount':9007199254740991}")
                    .assertSuccess();
            String transfer = "{'requestId':'a:0:1:2','debitAccount':1,'creditAccount':%s,'amount':5}";

            JsonNode refusal = node.call("POST /v1/ledger/transfers", transfer.formatted("9007199254740992"))
                    .assertError(400, "INVALID_REQUEST");
            assertThat(refusal.get("message").asString()).contains("creditAccount=9007199254740992", "decimal string");
            node.call("POST /v1/ledger/transfers", transfer.formatted("'9007199254740993'"))
                    .assertSuccess();

            node.call("GET /v1/ledger/accounts/9007199254740992").assertAccount("'9007199254740992'", 0);
            node.call("GET /v1/ledger/accounts/9007199254740993").assertAccount("'9007199254740993'", 5);
            node.call("POST /v1/ledger/deposits", "{'requestId':'a:0:1:3','account':'1','amount':'5'}")
                    .assertSuccess();
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, 9007199254740991L);
            node.call("POST /v1/ledger/deposits", "{'requestId':'a:0:1:4','account':1,'amount':1}")
                    .assertSuccess();
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, "'9007199254740992'");
        }
    }

    @Test
    void quotesUnsafeIntegersOfEveryJavaType() {
        record Sample(long field, long[] array, Map<String, Long> map, List<BigInteger> sums) {}
        long unsafe = 1L << 53;
        Sample sample = new Sample(
                -unsafe,
                new long[] {unsafe - 1, unsafe},
                Map.of("key", unsafe),
                List.of(BigInteger.TEN, BigInteger.TWO.pow(64)));

        assertThat(JsonIntegers.MAPPER.writeValueAsString(sample).replace('"', '\''))
                .isEqualTo("{'field':'-9007199254740992','array':[9007199254740991,'9007199254740992'],"
                        + "'map':{'key':'9007199254740992'},'sums':[10,'18446744073709551616']}");
    }
}
