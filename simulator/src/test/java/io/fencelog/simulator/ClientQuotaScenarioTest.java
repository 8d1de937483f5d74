package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Sharding;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One party's use of the state that all share. */
class ClientQuotaScenarioTest extends Scenario {
    @Test
    void grantedClientIdsCountOnEveryShardBeforeTheyAreOpened() {
        int shardCount = 20;
        startCluster(Profile.createFixed(shardCount));
        long initialBytes = getStatus(1).stateBytes();

        for (int index = 0; index < 200; index++) {
            String clientId = "engine.%057d".formatted(index);
            callWithRetries(new Command.GrantEpoch(clientId, 0, "nonce"), Sharding.getHomeShard(clientId, shardCount));
        }
        events.runFor(200);

        assertThat(getStatus(1).stateBytes() - initialBytes).isGreaterThan(200L * shardCount * 64);
    }

    @Test
    void identityWithManyCheckpointsLeavesSomeForBackupsAndOtherIdentities() {
        List<Reply> replies = new ArrayList<>();
        cluster.getNode(1).getProcess().submit(node -> {
            for (int index = 0; index < 1100; index++) {
                getReplica(1).serve(new Command.SetCheckpoint("reports.job-" + index, 0), replies::add);
            }
        });
        simulation.waitUntil("checkpoints-answered", () -> replies.size() == 1100);

        callWithRetries(new Command.SetCheckpoint("fencelog-backup.0123456789abcdef", 0), SHARD);
        callWithRetries(new Command.SetCheckpoint("billing", 0), SHARD);
    }
}
