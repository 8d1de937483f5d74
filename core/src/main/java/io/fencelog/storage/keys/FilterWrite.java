package io.fencelog.storage.keys;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A job that writes the blocks of a filter to a new file, {@code ioBytes} per step. */
abstract class FilterWrite implements FilterJob {
    final StorageContext context;
    final RunSet runs;
    final int blockCount;

    private final FileName.Kind kind;
    private @Nullable PageFileWriter writer;
    private @Nullable FileName name;
    private byte[] blocks = new byte[0];
    private int nextBlock;

    FilterWrite(StorageContext context, RunSet runs, FileName.Kind kind, int blockCount) {
        this.context = context;
        this.runs = runs;
        this.kind = kind;
        this.blockCount = blockCount;
    }

    /** Returns the blocks of one step: whole pages, unless the filter ends. */
    static int countStepBlocks(StorageContext context, int remainingBlocks) {
        return Math.min(remainingBlocks, context.options.ioBytes() / Disk.PAGE_BYTES * KeyFilter.BLOCKS_PER_PAGE);
    }

    /** Overwrites {@code bytes} with the blocks from {@code firstBlock} on, and returns the bytes that it has read for them. */
    abstract long produceBlocks(int firstBlock, byte[] bytes) throws IOException;

    /** Appends what follows the blocks. */
    abstract void writeTrailer(PageFileWriter output) throws IOException;

    /** Puts the durable file into service. */
    abstract void publishFile(FileName durableName);

    @Override
    public final long runStep() throws IOException {
        PageFileWriter output = writer == null ? new PageFileWriter(context, runs.replica) : writer;
        writer = output;
        context.snapshotBuffer.clear();
        if (nextBlock == blockCount) {
            writeTrailer(output);
            FileName finalName = runs.replica.getFileName(kind, output.draftName.getFileId());
            output.finishFile(finalName);
            name = finalName;
            return FINISHED;
        }
        int length = countStepBlocks(context, blockCount - nextBlock) * KeyFilter.BLOCK_BYTES;
        blocks = blocks.length == length ? blocks : new byte[length];
        long readBytes = produceBlocks(nextBlock, blocks);
        output.addPages(ByteBuffer.wrap(blocks));
        output.writeBuffer();
        nextBlock += length / KeyFilter.BLOCK_BYTES;
        return length + readBytes;
    }

    @Override
    public final boolean writesFile() {
        return true;
    }

    @Override
    public final void publishResult() {
        publishFile(Objects.requireNonNull(name));
    }

    @Override
    public final void discardResult() {
        if (name != null) {
            context.deleter.deleteLater(name);
        } else if (writer != null) {
            context.snapshotWriter.execute(writer::deleteDraft);
        }
    }
}
