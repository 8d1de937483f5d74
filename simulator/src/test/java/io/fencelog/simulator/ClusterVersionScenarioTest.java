package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.replica.Replica;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A raise that nodes support needs a second build, which tools/upgrade-check makes. */
class ClusterVersionScenarioTest extends Scenario {
    @Test
    void versionThatWouldStopEveryNodeIsRefused() {
        long metadataVersion = cluster.getMetadata().version();
        MetadataChange raise =
                new MetadataChange.RaiseClusterVersion(metadataVersion, ClusterVersion.LATEST.number() + 1);
        Replica leader = cluster.getNodes().stream()
                .flatMap(node -> node.getReplicas().stream())
                .filter(replica -> replica.getShard() == ClusterMetadata.METADATA_SHARD && replica.isServing())
                .findAny()
                .orElseThrow();
        CompletableFuture<Reply> reply = new CompletableFuture<>();

        leader.serve(new Command.Administer(raise.encode()), reply::complete);

        assertThat(((Reply.Failure) awaitReply(reply)).code()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(cluster.getMetadata().version()).isEqualTo(metadataVersion);
    }
}
