package io.fencelog.replica.core;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the replies of the entries that a serving leader applies. */
public interface ApplyListener {
    /** Completes the commands of one applied entry, given one element of {@code replies} for each. */
    void complete(AppliedEntry entry, List<@Nullable Reply> replies);
}
