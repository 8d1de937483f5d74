package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.fencelog.api.MigrationHooks;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StateMachinesTest {
    /** A machine as it was written for release 0.4.0. */
    public static class RelayMachine implements StateMachine {
        public Set<String> getInitialConsumers() {
            return Set.of("relay");
        }

        @Override
        public byte[] apply(RecordView record) {
            return new byte[0];
        }

        @Override
        public byte[] query(byte[] query) {
            return query;
        }

        @Override
        public Snapshot snapshot() {
            return Snapshot.ofLongs();
        }

        @Override
        public void restore(InputStream input) {}
    }

    public static final class UpgradedMachine extends RelayMachine implements MigrationHooks {}

    @Test
    void refusesAMachineWhoseMigrationHookWouldBeIgnored() {
        assertThatIOException()
                .isThrownBy(() -> StateMachines.loadFactory(RelayMachine.class.getName(), null))
                .withMessageContainingAll("getInitialConsumers", "must implement io.fencelog.api.MigrationHooks");
    }

    @Test
    void findsTheHooksOfAnUpgradedMachine() throws IOException {
        StateMachine machine =
                StateMachines.loadFactory(UpgradedMachine.class.getName(), null).get();

        assertThat(MigrationHooks.of(machine).getInitialConsumers()).containsExactly("relay");
    }
}
