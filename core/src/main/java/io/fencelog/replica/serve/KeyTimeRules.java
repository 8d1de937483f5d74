package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.state.KeyState;
import io.fencelog.replica.state.KeyTimeState;
import io.fencelog.storage.keys.KeyLookup;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the time of a keyed call means, for one term.
 *
 * <p>Invariant: an entry is absent only if its {@code createdAtMillis} is below the horizon. So a call that finds its key absent is
 * new if its own time is not, and a call without a time is new only until the first such entry has expired.
 */
final class KeyTimeRules {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ProposalQueue proposals;

    /** The setting {@code requireKeyTime} as the next proposed record will find it. */
    private boolean isRequired;

    private long metadataVersion;

    KeyTimeRules(ReplicaCore replica, ReplicaContext context, ProposalQueue proposals) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        isRequired = getTimes().isRequired();
        metadataVersion = getTimes().getMetadataVersion();
    }

    /** Returns why the time of a call, or its lack, keeps its absent key from counting as new, or null. */
    Reply.@Nullable Failure findAbsenceRefusal(KeyId id, long createdAtMillis) {
        long timeMillis = KeyTimes.selectEarlierTime(id.timeMillis(), createdAtMillis);
        long horizonMillis = replica.getKeyIndex().getHorizonMillis();
        updateRequirement();
        if (timeMillis != KeyTimes.NO_TIME) {
            return timeMillis < horizonMillis ? KeyState.createExpiry(timeMillis) : null;
        }
        boolean hasExpiredKeys = getTimes().hasExpiredKeys(horizonMillis);
        if (!isRequired && !hasExpiredKeys) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.INVALID_REQUEST,
                "the idempotency key has no verdict, so the call needs createdAtMillis unless the key is a UUIDv7 or ULID, because "
                        + (hasExpiredKeys
                                ? "shard=" + replica.getShard() + " has expired keys that it stored under "
                                : "")
                        + Setting.REQUIRE_KEY_TIME.getKey() + "=1");
    }

    /** Returns {@code KEY_EXPIRED} if {@code lookup} is no answer to the call of {@code search} any more, or null. */
    Reply.@Nullable Failure findExpiry(KeySearch search, KeyLookup lookup) {
        long horizonMillis = replica.getState().getKeys().getHorizonMillis();
        boolean isExpired = lookup == KeyLookup.Missing.EXPIRED || search.id().isExpired(horizonMillis);
        if (lookup instanceof KeyLookup.Settled settled) {
            isExpired = (isExpired && settled.expiryMillis() == KeyTimes.NO_TIME) || mayPrecedeFence(search, settled);
        }
        return isExpired ? KeyState.createExpiry(search.getTimeMillis()) : null;
    }

    /** Returns the command that settles the absent key of {@code command}. {@link #findAbsenceRefusal} has accepted it. */
    Command toLoggedCommand(KeySearch search, Command command) {
        return command instanceof Command.Resolve
                        && search.createdAtMillis() != KeyTimes.NO_TIME
                        && !search.id().hasTime()
                        && replica.getState().supports(CommandType.FENCE_KEY)
                ? new Command.FenceKey(search.id(), search.createdAtMillis(), isRequired)
                : command;
    }

    /** A Resolve with a later time can fence a key whose record has expired. That never must not reach the record's caller. */
    private boolean mayPrecedeFence(KeySearch search, KeyLookup.Settled settled) {
        long horizonMillis = replica.getKeyIndex().getHorizonMillis();
        return settled.isFence()
                && search.createdAtMillis() < settled.createdAtMillis()
                && KeyTimes.isExpired(search.createdAtMillis(), horizonMillis)
                && getTimes().hasExpiredKeys(horizonMillis);
    }

    /** Logs a change of the setting ahead of the first key that it affects, so that an idle shard logs nothing. */
    private void updateRequirement() {
        ClusterMetadata metadata = context.host().getMetadata();
        if (metadata.version() <= metadataVersion || !replica.getState().supports(CommandType.REQUIRE_KEY_TIME)) {
            return;
        }
        metadataVersion = metadata.version();
        if (isRequired != (metadata.getSetting(Setting.REQUIRE_KEY_TIME) != 0)) {
            isRequired = !isRequired;
            proposals.add(new Command.RequireKeyTime(isRequired, metadataVersion), reply -> {});
            replica.requestFlush();
        }
    }

    private KeyTimeState getTimes() {
        return replica.getState().getKeys().getTimes();
    }
}
