package io.fencelog.replica.serve;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencelog.api.Sharding;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestValidatorTest {
    private static final int SHARD_COUNT = 4;

    @Test
    void resolveAndLookupNeedTheShardOfTheirRecordKey() {
        IdempotencyKey key = new IdempotencyKey(new byte[] {7}, "payment-17");
        int shard = Sharding.getShard(key.recordKey(), SHARD_COUNT);

        for (Request request : List.of(key.createResolve(), key.createLookup())) {
            new RequestValidator(shard, SHARD_COUNT).checkRequest(request);
            assertThatIllegalArgumentException()
                    .isThrownBy(
                            () -> new RequestValidator((shard + 1) % SHARD_COUNT, SHARD_COUNT).checkRequest(request))
                    .withMessageContaining("belongs to shard=" + shard);
        }
    }
}
