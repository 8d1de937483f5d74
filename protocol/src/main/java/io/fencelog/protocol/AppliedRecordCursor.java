package io.fencelog.protocol;

/** Iterates over the applied records of one entry, skipping duplicates, fenced requests and control commands. */
public final class AppliedRecordCursor {
    private final AppliedEntry applied;
    private final CommandCursor commands;
    private final RecordBatch batch = new RecordBatch();
    private long offset;
    private int resultIndex;
    private int resultEndIndex;

    public AppliedRecordCursor(AppliedEntry applied) {
        this.applied = applied;
        commands = new CommandCursor(applied.entry());
        offset = applied.firstOffset() - 1;
    }

    /** Advances to the next applied record; returns false after the last. */
    public boolean next() {
        do {
            while (!batch.next()) {
                if (!commands.next()) {
                    return false;
                }
                if (commands.getType() == CommandCursor.BATCH_TYPE) {
                    batch.wrap(commands.getData(), commands.getBodyIndex());
                }
            }
            resultIndex = resultEndIndex;
            resultEndIndex = Results.getEndIndex(applied.results(), resultIndex);
        } while (Results.isSkipped(applied.results(), resultIndex));
        offset++;
        return true;
    }

    /** Returns the batch, positioned at the current record. It is valid until the next call of {@link #next}. */
    public RecordBatch getBatch() {
        return batch;
    }

    public long getOffset() {
        return offset;
    }

    public long getTimestampMillis() {
        return commands.getTimestampMillis();
    }

    /** See {@link KeyedBatch#getCreatedAtMillis}. */
    public long getCreatedAtMillis() {
        return KeyedBatch.getCreatedAtMillis(batch, commands.getBodyIndex() + commands.getBodyLength());
    }

    /** Returns the index after the current result, or after the entry's last one once {@link #next} has returned false. */
    int getResultEndIndex() {
        return resultEndIndex;
    }

    public byte[] copyResult() {
        return Results.copyResult(applied.results(), resultIndex);
    }
}
