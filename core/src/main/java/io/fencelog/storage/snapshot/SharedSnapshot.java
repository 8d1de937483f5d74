package io.fencelog.storage.snapshot;

import io.fencelog.raft.InvariantViolationError;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A snapshot file with a reference count: one for the manifest that names it, and one per pin. Event loop only. */
public final class SharedSnapshot {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedSnapshot.class);

    private final StorageContext context;
    private final SnapshotFile file;
    private final SnapshotInfo info;
    private int referenceCount = 1;
    private boolean isDamaged;
    private long scrubPosition;

    public SharedSnapshot(StorageContext context, SnapshotFile file) {
        this.context = context;
        this.file = file;
        info = new SnapshotInfo(file.base().index(), file.fileBytes());
    }

    public SnapshotInfo getInfo() {
        return info;
    }

    public boolean isDamaged() {
        return isDamaged;
    }

    public SnapshotPin pin() {
        referenceCount++;
        return new Pin();
    }

    /** Drops one reference; the last one deletes the file. */
    public void release() {
        if (--referenceCount == 0) {
            context.deleter.deleteLater(file.name());
        }
    }

    /** Verifies the next {@code ioBytes}. {@code callback} receives true when a pass is complete. */
    public void scrub(Consumer<Boolean> callback) {
        readBytes(context.uncachedFiles, scrubPosition, context.options.ioBytes(), bytes -> {
            scrubPosition = isDamaged ? 0 : (scrubPosition + bytes.length) % file.fileBytes();
            callback.accept(scrubPosition == 0);
        });
    }

    private void readBytes(FileSource source, long position, int maxBytes, Consumer<byte[]> callback) {
        context.reader.submit(() -> tryRead(source, position, maxBytes), bytes -> {
            isDamaged |= bytes.isEmpty();
            callback.accept(isDamaged ? new byte[0] : bytes.orElseThrow());
        });
    }

    private Optional<byte[]> tryRead(FileSource source, long position, int maxBytes) throws IOException {
        try {
            return Optional.of(file.readBytes(source, position, maxBytes));
        } catch (DamagedFileException e) {
            LOGGER.error("{} is damaged and will be replaced: {}", file.name(), e.getMessage());
            return Optional.empty();
        }
    }

    private final class Pin implements SnapshotPin {
        private boolean isClosed;

        @Override
        public SnapshotInfo getInfo() {
            return info;
        }

        @Override
        public void read(long position, int maxBytes, Consumer<byte[]> callback) {
            if (isClosed) {
                throw new InvariantViolationError("read through a closed pin of " + file.name());
            }
            readBytes(context.disk, position, maxBytes, callback);
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                release();
            }
        }
    }
}
