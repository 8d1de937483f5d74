package io.fencelog.simulator;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Results;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The offsets at which one shard's log has ended sessions. It shares no logic with the session table. */
final class FenceModel {
    private final Coverage coverage;
    private final List<Fence> fences = new ArrayList<>();
    private final Set<SessionId> openedSessions = new HashSet<>();
    private int formatVersion = ReplicatedFormat.V1;

    /** Ends the epochs through {@code lastEpoch} of {@code clientId}, or of all clients if that is null. */
    private record Fence(@Nullable String clientId, long lastEpoch, long offset) {}

    FenceModel(Coverage coverage) {
        this.coverage = coverage;
    }

    /** Returns the shard's end offset at the command that ended {@code session}. */
    OptionalLong findEndOffset(SessionId session) {
        return fences.stream()
                .filter(fence -> session.epoch() <= fence.lastEpoch()
                        && (fence.clientId() == null || fence.clientId().equals(session.clientId())))
                .mapToLong(Fence::offset)
                .findFirst();
    }

    /** Checks that no keyed record of {@code applied} has committed after the end of its sender's session. */
    void addEntry(AppliedEntry applied) {
        long offset = applied.firstOffset();
        int resultIndex = 0;
        for (CommandCursor commands = new CommandCursor(applied.entry()); commands.next(); ) {
            CommandType type = CommandType.findById(commands.getType());
            if (type == CommandType.APPEND) {
                RecordBatch batch = new RecordBatch().wrap(commands.getData(), commands.getBodyIndex());
                for (; batch.next(); resultIndex = Results.getEndIndex(applied.results(), resultIndex)) {
                    boolean isApplied = !Results.isSkipped(applied.results(), resultIndex);
                    checkRecord(batch, commands.getBodyIndex() + commands.getBodyLength(), isApplied);
                    offset += isApplied ? 1 : 0;
                }
            } else if (type != null) {
                addCommand(
                        type.decodeBody(commands.getData(), commands.getBodyIndex(), commands.getBodyLength()), offset);
            }
        }
    }

    private void checkRecord(RecordBatch batch, int endIndex, boolean isApplied) {
        if (formatVersion < ReplicatedFormat.V5 || !KeyId.isKeyEpoch(batch.getEpoch())) {
            return;
        }
        int senderIndex = KeyedBatch.findSenderIndex(batch, endIndex);
        SessionId sender =
                senderIndex == KeyedBatch.NO_SENDER ? null : KeyedBatch.decodeSender(batch.getArray(), senderIndex);
        if (sender == null || findEndOffset(sender).isEmpty()) {
            return;
        }
        if (isApplied) {
            throw new Violation(
                    "no-commit-after-fence",
                    "idempotencyKey=%s was applied after the end of %s"
                            .formatted(KeyedBatch.findIdempotencyKey(batch), sender));
        }
        coverage.count(RareState.KEYED_RECORD_BEHIND_FENCE);
    }

    private void addCommand(Command command, long offset) {
        if (command instanceof Command.Open open && openedSessions.add(open.session())) {
            fences.add(new Fence(open.session().clientId(), open.session().epoch() - 1, offset));
        } else if (command instanceof Command.Close close && openedSessions.contains(close.session())) {
            fences.add(new Fence(close.session().clientId(), close.session().epoch(), offset));
        } else if (command instanceof Command.StartGeneration start && start.historyLost()) {
            fences.add(new Fence(null, Generation.getBase(start.generation()), offset));
        } else if (command instanceof Command.RaiseVersion raise) {
            formatVersion = Math.max(formatVersion, raise.formatVersion());
        }
    }
}
