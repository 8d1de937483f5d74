package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochRequestTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private final List<Object> results = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {0, 5})
    void connectTakesNoFurtherEpochAfterALostReply(long currentEpoch) {
        cluster.core.connectClient("engine", results::add, failure -> results.add(failure.code()));
        loseGrantReply(currentEpoch);
        assertThat(results).containsExactly(ErrorCode.FENCED);
    }

    @Test
    void fenceAdoptsTheEpochOfALaterProcess() {
        cluster.core.grantEpoch("engine", results::add, results::add);
        loseGrantReply(5);
        assertThat(results).containsExactly(new SessionId("engine", 7));
    }

    @Test
    void connectRenewsAConditionThatItsOnlyAttemptMissed() {
        cluster.core.connectClient("engine", results::add, results::add);
        cluster.reply(takeGrant(5), new Reply.Epoch(false, 6));
        assertThat(((Command.GrantEpoch) cluster.takeCall().request()).expectedEpoch())
                .isEqualTo(6);
    }

    private void loseGrantReply(long currentEpoch) {
        cluster.core.onDisconnected(takeGrant(currentEpoch).nodeId());
        cluster.reply(cluster.expectCall("GrantEpoch"), new Reply.Epoch(false, currentEpoch + 2));
        cluster.expectCalls();
    }

    private SentCall takeGrant(long currentEpoch) {
        SentCall call = cluster.takeCall();
        if (call.request() instanceof Command.GrantEpoch grant && grant.expectedEpoch() == currentEpoch) {
            return call;
        }
        cluster.reply(call, new Reply.Epoch(false, currentEpoch));
        return cluster.expectCall("GrantEpoch");
    }
}
