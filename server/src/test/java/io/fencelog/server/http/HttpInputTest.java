package io.fencelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.server.config.Limit;
import io.fencelog.server.http.RawHttpConnection.RawResponse;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpInputTest {
    private static final String DEPOSIT = "{\"requestId\":\"a:0:1:1\",\"account\":1,\"amount\":5}";

    private static StubNodeService node;
    private RawHttpConnection connection;

    @BeforeAll
    static void startNode() throws IOException {
        node = new StubNodeService(Map.of(Limit.MAX_HTTP_BODY_BYTES, 1024, Limit.MAX_JSON_DEPTH, 3));
    }

    @AfterAll
    static void stopNode() {
        node.close();
    }

    @BeforeEach
    void openConnection() throws IOException {
        connection = node.openConnection();
    }

    @AfterEach
    void checkThatNoRefusedRequestReachedTheNode() throws IOException {
        connection.close();
        assertThat(node.calls.poll()).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        {"requestId":"a:0:1:1","account":1}                              | missing field "amount"
        {"requestId":"a:0:1:1","account":1,"amount":5,"ammount":5}       | unknown field "ammount"
        {"requestId":"a:0:1:1","account":1,"amount":5,"amount":6}        | Duplicate Object property "amount"
        {"requestId":"a:0:1:1","account":1,"amount":1.5}                 | amount=1.5 is not an integer
        {"requestId":"a:0:1:1","account":1,"amount":1e2}                 | amount=100.0 is not an integer
        {"requestId":"a:0:1:1","account":1,"amount":1e999999999999}      | is not an integer
        {"requestId":"a:0:1:1","account":1,"amount":"5.0"}               | amount="5.0" is not an integer
        {"requestId":"a:0:1:1","account":1,"amount":" 5"}                | amount=" 5" is not an integer
        {"requestId":"a:0:1:1","account":1,"amount":"0"}                 | amount=0 is below the minimum of 1
        {"requestId":"a:0:1:1","account":"9223372036854775808"}          | account="9223372036854775808" is not
        {"requestId":"a:0:1:1","account":1,"amount":9007199254740992}    | send it as a decimal string
        {"requestId":"a:0:1:1","account":1,"amount":null}                | amount=null is not an integer
        {"requestId":"a:0:1:1","account":1,"amount":9223372036854775808} | amount=9223372036854775808 is not
        {"requestId":"a:0:1:1","account":1,"amount":0}                   | amount=0 is below the minimum of 1
        {"requestId":"a:0:1:1","account":1,"amount":5,"memo":"a b"}      | memo="a b" is not base64
        {"requestId":"a:0:1","account":1,"amount":5}                     | requestId="a:0:1" is not
        {"requestId":"a:7:1:1","account":1,"amount":5}                   | names shard 7; expected shard 0
        {"requestId":7,"account":1,"amount":5}                           | requestId=7 is not a string
        {"requestId":"a:0:1:1","account":1,"amount":5} {}                | Trailing token
        {"account":[[[1]]]}                                              | nesting depth (4) exceeds
        {"account":[[[1]]]}                                              | body exceeds a limit
        {"account":                                                      | not valid JSON
        []                                                               | body=[] is not a JSON object
        ' '                                                              | is not a JSON object
        """)
    void refusesInvalidBody(String body, String expectedMessage) throws IOException {
        assertRefused(connection.fetchResponse("POST /v1/ledger/deposits", body), 400, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        GET /v1/unknown                             | 404 | /v1/unknown is unknown
        GET /v1/append                              | 405 | expected POST
        GET /v1/shards/1/records                    | 400 | shard=1 exceeds the limit of 0
        GET /v1/shards/-1/records                   | 400 | shard=-1 is below the minimum of 0
        GET /v1/shards/0/records?form=1             | 400 | unknown query parameter "form"
        GET /v1/shards/0/records?from=1&from=2      | 400 | occurrences of query parameter from
        GET /v1/shards/0/records?from=x             | 400 | from="x" is not an integer
        GET /v1/shards/0/records?from=%zz           | 400 | invalid hex byte
        GET /v1/shards/0/records?limit=0&settle=a:0:1:1 | 400 | limit=0 is below the minimum of 1
        GET /v1/ledger/accounts/9223372036854775808 | 400 | account="9223372036854775808" is not
        GET /v1/ledger/accounts/1?settle=a:9:1:1    | 400 | shard=9 exceeds the limit of 0
        """)
    void refusesInvalidTarget(String call, int expectedStatus, String expectedMessage) throws IOException {
        assertRefused(connection.fetchResponse(call, ""), expectedStatus, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        Host: shop.example:7411       | Accept: */*                      | Host="shop.example:7411"
        Host: localhost.shop.example  | Accept: */*                      | Host="localhost.shop.example"
        Host: localhost:7411          | Origin: http://shop.example      | Origin="http://shop.example"
        Host: localhost:7411          | Origin: http://localhost:8080    | Origin="http://localhost:8080"
        Host: localhost:7411          | Origin: null                     | Origin="null"
        Host: localhost:7411          | Sec-Fetch-Site: cross-site       | Sec-Fetch-Site="cross-site"
        """)
    void refusesRequestFromForeignPage(String host, String header, String expectedMessage) throws IOException {
        assertRefused(
                connection.fetchResponse("POST /v1/ledger/deposits", DEPOSIT, host, header), 403, expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost:9", "LOCALHOST", "127.0.0.1:9", "[::1]:9", "[::1]"})
    void acceptsOwnOriginThroughAnyTunnelPort(String host) throws IOException {
        assertThat(connection
                        .fetchResponse("GET /livez", "", "Host: " + host, "Origin: http://" + host)
                        .status())
                .isEqualTo(200);
    }

    @Test
    void acceptsByteOrderMarkAndFormContentType() throws Exception {
        connection.sendRequest(
                "POST /v1/ledger/deposits",
                "\uFEFF\r\n" + DEPOSIT + "\r\n",
                "Content-Type: application/x-www-form-urlencoded");
        node.takeCall().commitAppend();
        assertThat(connection.readResponse().body())
                .isEqualTo(
                        "{\"outcome\":\"committed\",\"shard\":0,\"offset\":1,\"result\":\"ok\",\"duplicate\":false}");
    }

    @Test
    void refusesOversizedBody() throws IOException {
        assertRefused(
                connection.fetchResponse("POST /v1/append", "x".repeat(100_000)),
                413,
                "Content-Length=100000 exceeds the limit of 1024");
        connection.sendText("POST /v1/append HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                + ("200\r\n" + "x".repeat(0x200) + "\r\n").repeat(4) + "0\r\n\r\n");
        assertRefused(connection.readResponse(), 413, "exceeds the limit of 1024");
    }

    @Test
    void answersExpectContinueBeforeTheBodyIsSent() throws IOException {
        connection.sendText("GET /livez HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
        assertThat(connection.readResponse().status()).isEqualTo(100);
        connection.sendText("{}");
        assertThat(connection.readResponse().status()).isEqualTo(200);
        connection.sendText("POST /v1/append HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2000\r\n\r\n");
        assertThat(connection.readResponse().body()).contains("Content-Length=2000 exceeds the limit of 1024");
        assertThat(connection.input.read()).isEqualTo(-1);
    }

    @Test
    void closesConnectionAfterMalformedRequest() throws IOException {
        connection.sendText("POST /v1/append HTTP/1.1\r\nContent-Length: many\r\n\r\n");
        assertThat(connection.readResponse().body()).contains("malformed HTTP request");
        assertThat(connection.input.read()).isEqualTo(-1);
    }

    private void assertRefused(RawResponse response, int expectedStatus, String expectedMessage) throws IOException {
        assertThat(response.parseJson().get("message").asString()).contains(expectedMessage);
        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(connection.fetchResponse("GET /livez", "").status())
                .as("next request on the connection")
                .isEqualTo(200);
    }
}
