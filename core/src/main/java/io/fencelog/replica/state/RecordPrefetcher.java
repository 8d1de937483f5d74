package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.RecordBatch;

/** Passes the records of one entry to {@link StateMachine#prefetch} in groups, which span batches: most have one record. */
final class RecordPrefetcher {
    private static final int GROUP_RECORDS = 64;

    private final StateMachine machine;
    private final MutableRecordView view;

    private final RecordBatch batch = new RecordBatch();
    private final CommandCursor noCommands = new CommandCursor(new byte[0]);
    private CommandCursor commands = noCommands;
    private int announcedCount;

    RecordPrefetcher(StateMachine machine, MutableRecordView view) {
        this.machine = machine;
        this.view = view;
    }

    /** Takes ownership of {@code entryCommands}, which must be before the first command. */
    void startEntry(CommandCursor entryCommands) {
        commands = entryCommands;
    }

    void releaseEntry() {
        commands = noCommands;
        batch.releaseArray();
    }

    /** Called once before each record of the entry, applied or skipped, when the view has the entry's context. */
    void advanceRecord(long nextOffset) {
        if (announcedCount == 0) {
            while (announcedCount < GROUP_RECORDS && findNextRecord()) {
                machine.prefetch(view.setRecord(nextOffset + announcedCount++, batch));
            }
        }
        announcedCount--;
    }

    /** A group ends at a control command, which may change the version of the machine. */
    private boolean findNextRecord() {
        while (!batch.next()) {
            if (!commands.next()) {
                return false;
            }
            if (commands.getType() == CommandCursor.BATCH_TYPE) {
                batch.wrap(commands.getData(), commands.getBodyIndex());
            } else if (announcedCount > 0) {
                return false;
            }
        }
        return true;
    }
}
