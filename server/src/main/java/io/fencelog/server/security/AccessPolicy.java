package io.fencelog.server.security;

import io.fencelog.backup.BackupCheckpoints;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.replica.serve.CheckpointQuota;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Decides which requests a caller may send, and which of them are administrative actions. */
public final class AccessPolicy {
    private static final int MAX_LOGGED_KEY_BYTES = 256;

    private AccessPolicy() {}

    /**
     * Returns why the request is forbidden, or null. A request type that is not listed here requires an administrator.
     *
     * @throws IllegalArgumentException if the request is malformed
     */
    public static @Nullable String findDenial(Caller caller, Request request) {
        if (isInternal(request)) {
            return getName(request) + " is internal to the cluster, and no client may send it";
        }
        if (caller.role() == CallerRole.NODE || caller.role() == CallerRole.ADMIN || isRead(request)) {
            return null;
        }
        if (request instanceof Command.SetCheckpoint checkpoint
                && BackupCheckpoints.isBackupName(checkpoint.consumer())) {
            return caller.role() == CallerRole.CONSUMER
                            && BackupCheckpoints.isOwnedBy(checkpoint.consumer(), caller.identity())
                    ? null
                    : "checkpoint=%s requires role=admin, or the consumer that created its backup directory; identity=%s has role=%s"
                            .formatted(checkpoint.consumer(), caller.identity(), caller.role());
        }
        if (caller.role() == CallerRole.CONSUMER && request instanceof BackupRequest) {
            return null;
        }
        String ownedName = findOwnedName(request);
        CallerRole leastRole = request instanceof BackupRequest || request instanceof Command.SetCheckpoint
                ? CallerRole.CONSUMER
                : ownedName == null ? CallerRole.ADMIN : CallerRole.CLIENT;
        if (ownedName == null || (caller.role() != CallerRole.CLIENT && caller.role() != leastRole)) {
            return "%s requires role=%s; identity=%s has role=%s"
                    .formatted(getName(request), leastRole, caller.identity(), caller.role());
        }
        // An idempotency key has no owner, since a caller may retry through an engine with another identity.
        return caller.ownsName(ownedName) || request.settlesKey() ? null : caller.describeForeignName(ownedName);
    }

    /**
     * Returns the audit log text of an administrative request, or null for any other. It never includes a payload.
     *
     * @throws IllegalArgumentException if the request is malformed
     */
    public static @Nullable String describeAdministrativeAction(Caller caller, Request request) {
        if (request instanceof Command.Append
                || request instanceof KeyedAppends
                || request instanceof Command.Resolve
                || isRead(request)) {
            return null;
        }
        if (request instanceof BackupRequest) {
            // A backup is recorded at its snapshots and its cut, and not at each of its thousands of fetches.
            if (request instanceof FetchSnapshot fetch && fetch.position() == 0) {
                return "Backup PinSnapshot[generation=%d, minIndex=%d]".formatted(fetch.generation(), fetch.minIndex());
            }
            return request instanceof BackupRequest.HoldMessages ? "Backup " + request : null;
        }
        if (request instanceof Command.Administer administer) {
            return MetadataChange.decode(administer.change()).toString();
        }
        if (request instanceof Request.Replay replay) {
            return "Replay[" + describeReplayed(replay.request()) + "]";
        }
        String ownedName = findOwnedName(request);
        if (ownedName == null) {
            return request.toString();
        }
        boolean isForeignName = !caller.equals(Caller.UNAUTHENTICATED) && !caller.ownsName(ownedName);
        if (request instanceof Command.GrantEpoch grant && isForeignName) {
            return "GrantEpoch[clientId=%s, expectedEpoch=%d]".formatted(grant.clientId(), grant.expectedEpoch());
        }
        boolean isAdministrative = request instanceof Command.SetCheckpoint checkpoint
                ? (isForeignName && !CheckpointQuota.isTemporary(checkpoint.consumer())) || checkpoint.isDeletion()
                : isForeignName && request instanceof Command.Close;
        return isAdministrative ? request.toString() : null;
    }

    private static String describeReplayed(Request request) {
        IdempotencyKey key = request instanceof Command.Resolve resolve ? resolve.key() : null;
        if (request instanceof Command.Append append && append.settlesKey()) {
            append.checkFields();
            RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
            batch.next();
            key = KeyedBatch.decodeKey(batch);
        }
        return key == null
                ? request.toString()
                : "%s[recordKeyHex=%s, idempotencyKey=%s]"
                        .formatted(
                                getName(request),
                                HexFormat.of()
                                        .formatHex(
                                                key.recordKey(),
                                                0,
                                                Math.min(key.recordKey().length, MAX_LOGGED_KEY_BYTES)),
                                key.text());
    }

    private static boolean isInternal(Request request) {
        return request instanceof Command.Administer administer
                ? MetadataChange.isUnconditional(administer.change())
                : request instanceof Command command && command.getType().getSender() != CommandType.Sender.CLIENT;
    }

    private static boolean isRead(Request request) {
        return request instanceof Request.SessionRead
                || request instanceof Request.ReadRecords
                || request instanceof Request.LookUpKey
                || request instanceof Request.Describe
                || request instanceof Request.MessageRequest
                || request instanceof Request.GetMembership
                || request instanceof Request.GetEpoch
                // It waits for the message, and fences nothing.
                || (request instanceof Command.Resolve resolve
                        && resolve.session().isMessageStream());
    }

    /** Returns the client ID or consumer name on whose behalf the request acts. */
    private static @Nullable String findOwnedName(Request request) {
        if (request instanceof Command.Append append) {
            return RecordBatch.wrapCheckedHeader(append.batch()).decodeSession().clientId();
        } else if (request instanceof KeyedAppends) {
            return KeyId.CLIENT_ID;
        } else if (request instanceof Command.Resolve resolve) {
            return resolve.session().clientId();
        } else if (request instanceof Command.GrantEpoch grant) {
            return grant.clientId();
        } else if (request instanceof Command.Open open) {
            return open.session().clientId();
        } else if (request instanceof Command.Close close) {
            return close.session().clientId();
        } else if (request instanceof Command.SetCheckpoint checkpoint) {
            return checkpoint.consumer();
        }
        return null;
    }

    private static String getName(Request request) {
        return request.getClass().getSimpleName();
    }
}
