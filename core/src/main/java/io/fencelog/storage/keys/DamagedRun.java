package io.fencelog.storage.keys;

import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.Reverification;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The file of a run that is out of service until it verifies again. */
final class DamagedRun {
    final FileName name;
    private final StorageContext context;
    private final Reverification verification;

    /** Reader only, until the verification has passed. */
    private @Nullable KeyRun run;

    DamagedRun(StorageContext context, FileName name) {
        this.context = context;
        this.name = name;
        verification = new Reverification(context, this::verifyGroup);
    }

    /** Returns the run once every page has verified. Event loop only. */
    @Nullable
    KeyRun pollIntactRun() {
        return verification.pollResult() ? run : null;
    }

    private OptionalLong verifyGroup(long group) throws IOException {
        try {
            if (run == null) {
                run = KeyRun.load(context.uncachedFiles, context.header, name);
            }
            if (group == run.footer.groupCount()) {
                return OptionalLong.of(Reverification.END_POSITION);
            }
            run.verifyGroup(context.uncachedFiles, (int) group);
            return OptionalLong.of(group + 1);
        } catch (DamagedFileException e) {
            return OptionalLong.empty();
        }
    }
}
