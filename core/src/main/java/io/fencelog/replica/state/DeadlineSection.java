package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import java.io.DataInputStream;

/**
 * Calls {@link StateMachine#onDeadline}, at most once per entry. Only appends and {@link Command.AdvanceTime} cause that, because
 * other commands may carry the time of a recovery before the entry that closes the shard.
 */
final class DeadlineSection implements StateSection {
    private final StateMachine machine;
    private final LogPosition position;
    private final RecoverySection recovery;
    private boolean isEntryChecked;

    /** Read after each entry, so that an exception in the machine halts only this shard. A leader has applied its term fence. */
    private long nextDeadlineMillis = Long.MAX_VALUE;

    DeadlineSection(StateMachine machine, LogPosition position, RecoverySection recovery) {
        this.machine = machine;
        this.position = position;
        this.recovery = recovery;
    }

    long getNextDeadlineMillis() {
        return nextDeadlineMillis;
    }

    /** The deadlines are part of the machine's own snapshot. */
    @Override
    public StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.ofLongs();
    }

    @Override
    public void restore(DataInputStream input) {}

    @Override
    public void addCommands(CommandTable commands) {
        commands.add(Command.AdvanceTime.class, command -> {
            checkDeadline();
            return new Reply.Done();
        });
    }

    void checkDeadline() {
        if (!isEntryChecked && recovery.getStage() == RecoveryStage.OPEN) {
            isEntryChecked = true;
            if (machine.getNextDeadlineMillis() <= position.getTimestampMillis()) {
                machine.onDeadline(position.getTimestampMillis());
            }
        }
    }

    void finishEntry() {
        isEntryChecked = false;
        nextDeadlineMillis = machine.getNextDeadlineMillis();
    }
}
