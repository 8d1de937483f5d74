package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.DataInputStream;
import java.io.IOException;

/** The ends of the {@link CommittedTerms}. They are no part of the state hash. */
final class TermSection implements StateSection {
    private final CommittedTerms terms;

    TermSection(CommittedTerms terms) {
        this.terms = terms;
    }

    @Override
    public boolean existsIn(int formatVersion) {
        return formatVersion >= ReplicatedFormat.V3;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return terms.snapshot();
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        terms.restore(input);
    }

    /** The leaders of those terms, which a later format added at another position in the snapshot. */
    record Leaders(CommittedTerms terms) implements StateSection {
        @Override
        public boolean existsIn(int formatVersion) {
            return formatVersion >= ReplicatedFormat.V4;
        }

        @Override
        public StateMachine.Snapshot snapshot() {
            return terms.snapshotLeaders();
        }

        @Override
        public void restore(DataInputStream input) throws IOException {
            terms.restoreLeaders(input);
        }
    }
}
