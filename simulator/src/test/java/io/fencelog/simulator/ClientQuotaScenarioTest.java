package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Sharding;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.StateGrowth;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One party's use of the state that all share. */
class ClientQuotaScenarioTest extends Scenario {
    @Test
    void unopenedSessionsAloneRefuseOnlyNewClientIds() {
        int shardCount = 20;
        int clientCount = 2000;
        long maxStateBytes = 2 << 20;
        startCluster(Profile.createFixed(shardCount).withMaxStateBytes(maxStateBytes));
        List<Reply> replies = new ArrayList<>();
        int leaderId = cluster.getMetadata().getPlacement(SHARD).get(0);

        cluster.getNode(leaderId)
                .getProcess()
                .submit(node -> IntStream.iterate(0, index -> index + 1)
                        .mapToObj(index -> "engine.%057d".formatted(index))
                        .filter(clientId -> Sharding.getHomeShard(clientId, shardCount) == SHARD)
                        .limit(clientCount)
                        .forEach(clientId -> getReplica(leaderId)
                                .serve(new Command.GrantEpoch(clientId, 0, "nonce"), replies::add)));
        simulation.waitUntil("grants-answered", () -> replies.size() == clientCount);
        events.runFor(200);

        assertThat(getStatus(1).stateBytes()).isGreaterThan(maxStateBytes * 3 / 2);
        assertThat(getStatus(1).problems()).containsExactly(StateGrowth.NEW_CLIENT_ID.describeRefusal(1));
        assertThat(awaitReply(sendAppend(1, 1))).isInstanceOf(Reply.Applied.class);
        // The final liveness check needs a new client ID.
        startDefaultCluster();
    }

    @Test
    void generatedNamesLeaveRoomForOtherIdentities() {
        startCluster(Profile.createFixed(1).withMaxStateBytes(1 << 20));
        Reply reply = new Reply.Done();
        for (int index = 0; !(reply instanceof Reply.Failure); index++) {
            reply = awaitReply(sendCall(1, new Command.GrantEpoch(new UUID(index, index) + ".worker", 0, "nonce")));
        }

        assertThat(((Reply.Failure) reply).message()).contains("generated NAME");
        callWithRetries(new Command.GrantEpoch("shop.1", 0, "nonce"), SHARD);
        // The final liveness check needs a client ID without a dot.
        startDefaultCluster();
    }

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
    void smallQuotaAdmitsClientIdsWithOneHomeShard() {
        int shardCount = 20;
        startCluster(Profile.createFixed(shardCount).withMaxStateBytes(1 << 20));
        IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "engine." + index)
                .filter(clientId -> Sharding.getHomeShard(clientId, shardCount) == SHARD)
                .limit(30)
                .forEach(clientId -> assertThat(awaitReply(sendCall(1, new Command.GrantEpoch(clientId, 0, "nonce"))))
                        .isInstanceOf(Reply.Epoch.class));
    }

    @Test
    void twoIdentitiesShareMoreCheckpointsThanOneMayHave() {
        List<Reply> replies = new ArrayList<>();
        cluster.getNode(1).getProcess().submit(node -> {
            for (int index = 0; index < 1100; index++) {
                getReplica(1).serve(new Command.SetCheckpoint("reports" + index % 2 + "." + index, 0), replies::add);
            }
        });
        simulation.waitUntil("checkpoints-answered", () -> replies.size() == 1100);

        assertThat(replies)
                .filteredOn(reply -> !(reply instanceof Reply.Failure))
                .hasSize(992);
        callWithRetries(new Command.SetCheckpoint("fencelog-backup.0123456789abcdef", 0), SHARD);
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
