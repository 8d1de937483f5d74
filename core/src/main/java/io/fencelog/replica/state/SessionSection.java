package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.io.DataInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The sessions of a shard, and the epochs that it grants as a home shard. */
final class SessionSection implements StateSection {
    private final SessionTable sessions;
    private final EpochGrants grants;
    private final Versions versions;
    private final GenerationHistory generations;
    private final KeyState keys;

    SessionSection(
            SessionTable sessions,
            EpochGrants grants,
            Versions versions,
            GenerationHistory generations,
            KeyState keys) {
        this.sessions = sessions;
        this.grants = grants;
        this.versions = versions;
        this.generations = generations;
        this.keys = keys;
    }

    @Override
    public StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.concat(sessions.snapshot(), grants.snapshot());
    }

    @Override
    public void restore(DataInputStream input) throws IOException {
        sessions.restore(input);
        grants.restore(input);
    }

    @Override
    public long extendHash(long hash) {
        int formatVersion = versions.getFormatVersion();
        return Hashing.combine(Hashing.combine(hash, sessions.getHash(formatVersion)), grants.getHash(formatVersion));
    }

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.GrantEpoch.class, this::grantEpoch);
        commands.add(Command.Open.class, open -> openSession(open.session()));
        commands.add(Command.Close.class, close -> closeSession(close.session()));
        commands.add(Command.Resolve.class, this::fenceSequences);
    }

    private Reply grantEpoch(Command.GrantEpoch grant) {
        return grants.grantEpoch(grant, generations.getGeneration(), versions.getFormatVersion());
    }

    private Reply openSession(SessionId session) {
        return sessions.open(session)
                ? new Reply.Done()
                : createFailure(ErrorCode.FENCED, session, "is closed, or a higher epoch was opened");
    }

    private Reply closeSession(SessionId session) {
        if (sessions.getSettledThrough(session) == SessionTable.UNSEEN) {
            // Done would promise that nothing more commits, but a delayed Open could still open this epoch.
            return createFailure(ErrorCode.UNKNOWN_EPOCH, session, "was never opened on this shard");
        }
        sessions.close(session);
        return new Reply.Done();
    }

    private @Nullable Reply fenceSequences(Command.Resolve resolve) {
        if (resolve.session().isKeyed()) {
            return keys.fenceKey(KeyId.of(resolve.session(), resolve.firstSequence()));
        }
        sessions.fence(resolve.session(), resolve.firstSequence() + resolve.count() - 1);
        return null;
    }

    private static Reply createFailure(ErrorCode code, SessionId session, String reason) {
        return new Reply.Failure(
                code, "epoch=" + session.epoch() + " of clientId=" + session.clientId() + " " + reason);
    }
}
