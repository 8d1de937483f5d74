package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.keys.KeyLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeyExpiryScenarioTest extends KeyScenario {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void onlyKeysWithATimeExpireAndTheyStayExpired() {
        List<KeyedPayment> unordered = commitKeys(3, this::createKeyed);
        KeyedPayment ordered = commitKeys(100, this::createOrdered).get(0);
        KeyedPayment unsent = createOrdered();
        saveSnapshot(1);
        setRetention(2000);
        simulation.pollUntil("key-dropped", () -> lookUpOnLeader(ordered) == KeyLookup.Missing.EXPIRED);

        for (long retentionMillis : List.of(HOUR_MILLIS, 0L)) {
            setRetention(retentionMillis);
            assertThat(unsent.getKeyId().isExpired(getHorizonMillis())).isTrue();
            for (Request request : List.of(
                    ordered.createAppend(), ordered.createResolve(), ordered.createLookup(), unsent.createAppend())) {
                assertThat(awaitAnswer(sendCall(1, request))).isEqualTo(ErrorCode.KEY_EXPIRED);
            }
        }
        assertDuplicates(unordered);
        assertDuplicates(commitKeys(1, this::createOrdered));
    }

    @Test
    void applyRefusesWhatExpiredAfterItsLookup() {
        KeyedPayment appended = createOrdered();
        KeyedPayment resolved = createOrdered();
        CompletableFuture<Reply> append = new CompletableFuture<>();
        CompletableFuture<Reply> resolve = new CompletableFuture<>();
        cluster.getNode(1).getProcess().submit(node -> {
            getReplica(1).propose(new Command.ExpireKeys(appended.getKeyId().timeMillis() + 2, 1));
            getReplica(1).serve(appended.createAppend(), append::complete);
            getReplica(1).serve(resolved.createResolve(), resolve::complete);
        });

        assertThat(List.of(append, resolve)).map(this::awaitAnswer).containsOnly(ErrorCode.KEY_EXPIRED);
    }

    @Test
    void jumpOfEveryClockExpiresNoKey() {
        setRetention(60_000);
        KeyedPayment payment = commitKeys(1, this::createOrdered).get(0);
        long horizonMillis = getHorizonMillis();
        for (SimulatedNode node : cluster.getNodes()) {
            node.clock.shiftWallClock(SimulatedClock.YEAR_MILLIS);
            node.clock.advanceMonotonicClock(HOUR_MILLIS);
        }
        events.runFor(5000);
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);
        events.runFor(7000);

        assertThat(getHorizonMillis() - horizonMillis).isBetween(5000L, 12_000L + 60_000 / 16);
        assertThat(settle(payment.createAppend())).isEqualTo(Status.DUPLICATE);
    }
}
