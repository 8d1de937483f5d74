package io.fencelog.replica.serve;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.keys.KeyLookup;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an idempotency key that the index lacks is new. After a loss of history or of keys it may belong to a request that has
 * taken effect. A shard that has lost nothing gets no refusal. Each {@code timeMillis} is {@link KeySearch#getTimeMillis}.
 */
public interface AbsentKeyPolicy {
    /** Returns whether every absent key is new, so that no other method needs to be asked. */
    boolean hasLostNothing();

    /** Returns the answer for a key that is stored as lost. */
    Reply.Failure createLostKeyFailure(KeyId id);

    /** Returns why the key {@code id}, whose {@code lookup} found no verdict, may be neither settled nor reported as absent, or null. */
    Reply.@Nullable Failure findRefusal(KeyId id, long timeMillis, KeyLookup lookup, boolean isReplay);

    /** Returns {@code HISTORY_LOST} if a Resolve of the absent key {@code id} would get it for an unaccepted loss, or null. */
    Reply.@Nullable Failure findLookupRefusal(KeyId id, long timeMillis, @Nullable IdempotencyKey key);

    /** Returns a refusal if the absent key of {@code replay} shows that it may be needless, or null. */
    Reply.@Nullable Failure findReplayRefusal(Command.Append replay);

    /** Returns whether {@code command}, which is no replay, may repeat an unidentified orphan of the latest recovery. */
    boolean mayRepeatLatestOrphan(Command command);

    /** Returns the time of the latest unaccepted loss that may include the key which {@code command} would settle. */
    OptionalLong findLossMillis(long timeMillis, Command command, boolean isReplay);

    /** Returns the refusal of a replay that the loss at {@code lossMillis} may include, or null if {@code id} must be stored as lost. */
    Reply.@Nullable Failure findUnstoredRefusal(KeyId id, long lossMillis);

    /** Returns the answer of the request that stores {@code id} as lost, for the unaccepted loss at {@code lossMillis}. */
    Reply.Failure createStoredRefusal(KeyId id, long lossMillis);
}
