package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Decodes the committed and fenced keys of a run, up to its first damaged page. */
public final class RunContents {
    private RunContents() {}

    public static void visitKeys(FileHeader header, FileName name, byte[] bytes, Consumer<KeyId> visitor)
            throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.write(ByteBuffer.wrap(bytes), 0);
            KeyRun run = KeyRun.load(disk, header, name);
            for (int group = 0; group < run.footer.groupCount(); group++) {
                visitGroup(run.readEntries(file, run.groups.readGroup(file, group)), visitor);
            }
        } catch (DamagedFileException e) {
            // A disk fault has destroyed the remaining keys.
        }
    }

    private static void visitGroup(byte[] entries, Consumer<KeyId> visitor) {
        for (int index = 0; index < entries.length; index += KeyEntries.getLength(entries, index)) {
            if (!KeyEntries.decodeVerdict(entries, index).isLost()) {
                visitor.accept(KeyEntries.decodeId(entries, index));
            }
        }
    }
}
