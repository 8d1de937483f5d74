package io.fencelog.testkit.http;

import io.fencelog.server.config.TuningKey;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.http.JsonClient.JsonResponse;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Long polls, which the reader role may make, must not stop appends. */
@Timeout(120)
class LongPollLimitTest {
    private static final String APPEND_BODY = "{'requestId':'a:0:1:1','key':'','payload':''}";

    @Test
    void admitsAnAppendWhileLongPollsAreRefused() throws Exception {
        int maxWaitingCalls = 8;
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .configure(config -> config.withTuning(TuningKey.MAX_WAITING_CALLS, maxWaitingCalls))
                .start()) {
            JsonClient node = JsonClient.of(cluster, 1);
            node.openFirstSession("a");
            BlockingQueue<JsonResponse> responses = new LinkedBlockingQueue<>();
            for (int index = 0; index <= maxWaitingCalls; index++) {
                var unused = node.sendOnce("GET /v1/shards/0/records?waitMillis=30000", "")
                        .thenAccept(responses::add);
            }
            responses.take().assertError(503, "OVERLOADED");
            node.sendOnce("POST /v1/append", APPEND_BODY).join().assertSuccess();
        }
    }
}
