package io.fencelog.protocol;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The table of {@link Command}s. Files store the IDs, and the layouts that {@link CommandLayout} derives from the records,
 * so neither changes after a release.
 */
@SuppressWarnings("ImmutableEnumChecker") // CommandLayout is immutable, but its reflection objects are not annotated.
public enum CommandType {
    APPEND(CommandCursor.BATCH_TYPE, Command.Append.class, Sender.CLIENT, ReplicatedFormat.V1),
    RESOLVE(1, Command.Resolve.class, Sender.CLIENT, ReplicatedFormat.V1),
    GRANT_EPOCH(2, Command.GrantEpoch.class, Sender.CLIENT, ReplicatedFormat.V1),
    OPEN(3, Command.Open.class, Sender.CLIENT, ReplicatedFormat.V1),
    CLOSE(4, Command.Close.class, Sender.CLIENT, ReplicatedFormat.V1),
    TRIM(5, Command.Trim.class, Sender.CLIENT, ReplicatedFormat.V1),
    SET_CHECKPOINT(6, Command.SetCheckpoint.class, Sender.CLIENT, ReplicatedFormat.V1),
    ADMINISTER(7, Command.Administer.class, Sender.CLIENT, ReplicatedFormat.V1),
    CHECK_HASH(8, Command.CheckHash.class, Sender.LEADER, ReplicatedFormat.V1),
    RAISE_VERSION(9, Command.RaiseVersion.class, Sender.LEADER, ReplicatedFormat.V1),
    START_GENERATION(20, Command.StartGeneration.class, Sender.LEADER, ReplicatedFormat.V2),
    MARK_UNCOMMITTED(21, Command.MarkUncommitted.class, Sender.LEADER, ReplicatedFormat.V2),
    ABANDON_RECORDS(22, Command.AbandonRecords.class, Sender.CLIENT, ReplicatedFormat.V3),
    CHANGE_MACHINE(40, Command.ChangeMachine.class, Sender.CLIENT, ReplicatedFormat.V2),
    // The message commands, which are not requests, have the IDs 32 to 34, 75 and 76. 127 marks a compressed entry.
    RESUME_MESSAGES(35, Command.ResumeMessages.class, Sender.CLIENT, ReplicatedFormat.V2),
    CLOSE_STREAMS(36, Command.CloseStreams.class, Sender.LEADER, ReplicatedFormat.V3),
    EXPIRE_KEYS(60, Command.ExpireKeys.class, Sender.LEADER, ReplicatedFormat.V2),
    RECONCILE_KEYS(61, Command.ReconcileKeys.class, Sender.CLIENT, ReplicatedFormat.V2),
    STORE_KEY(62, Command.StoreKey.class, Sender.LEADER, ReplicatedFormat.V4),
    ADVANCE_SPELLING_SCAN(63, Command.AdvanceSpellingScan.class, Sender.LEADER, ReplicatedFormat.V4),
    ABANDON_KEYS(64, Command.AbandonKeys.class, Sender.CLIENT, ReplicatedFormat.V4),
    STORE_TIMED_KEY(98, Command.StoreTimedKey.class, Sender.LEADER, ReplicatedFormat.V5),
    FENCE_KEY(99, Command.FenceKey.class, Sender.LEADER, ReplicatedFormat.V5),
    REQUIRE_KEY_TIME(100, Command.RequireKeyTime.class, Sender.LEADER, ReplicatedFormat.V5),
    STORE_LOST_KEY(70, Command.StoreLostKey.class, Sender.LEADER, ReplicatedFormat.V3),
    FINISH_ORPHANS(71, Command.FinishOrphans.class, Sender.CLIENT, ReplicatedFormat.V3),
    SETTLE_ORPHANS(72, Command.SettleOrphans.class, Sender.LEADER, ReplicatedFormat.V4),
    SKIP_ORPHANS(73, Command.SkipOrphans.class, Sender.LEADER, ReplicatedFormat.V4),
    RESTART_STREAM(74, Command.RestartStream.class, Sender.NODE, ReplicatedFormat.V4),
    OPEN_SHARD(69, Command.OpenShard.class, Sender.CLIENT, ReplicatedFormat.V4),
    MATCH_ORPHANS(80, Command.MatchOrphans.class, Sender.LEADER, ReplicatedFormat.V4),
    RECORD_KEY_LOSS(81, Command.RecordKeyLoss.class, Sender.LEADER, ReplicatedFormat.V4),
    RECORD_RECOVERY_TIME(85, Command.RecordRecoveryTime.class, Sender.LEADER, ReplicatedFormat.V4),
    RECORD_REPAIR(89, Command.RecordRepair.class, Sender.LEADER, ReplicatedFormat.V4),
    ADVANCE_TIME(94, Command.AdvanceTime.class, Sender.LEADER, ReplicatedFormat.V5),
    ;

    /** Who may request a command. */
    public enum Sender {
        /** Any caller that the access policy admits. */
        CLIENT,
        /** Another node of the cluster, over a peer connection. */
        NODE,
        /** No caller: the shard's leader proposes it. */
        LEADER
    }

    private static final @Nullable CommandType[] BY_ID = new CommandType[1 << Byte.SIZE];
    private static final Map<Class<?>, CommandType> BY_CLASS = new HashMap<>();

    static {
        for (CommandType type : values()) {
            BY_ID[type.id] = type;
            BY_CLASS.put(type.recordClass, type);
        }
    }

    private final byte id;
    private final Class<? extends Command> recordClass;
    private final Sender sender;
    private final int minFormatVersion;
    private final CommandLayout layout;

    CommandType(int id, Class<? extends Command> recordClass, Sender sender, int minFormatVersion) {
        this.id = (byte) id;
        this.recordClass = recordClass;
        this.sender = sender;
        this.minFormatVersion = minFormatVersion;
        layout = new CommandLayout(recordClass);
    }

    /** Throws {@link IllegalArgumentException} if no type has {@code id}. */
    public static CommandType ofId(byte id) {
        CommandType type = findById(id);
        if (type == null) {
            throw new IllegalArgumentException("command type=" + id + " is unknown");
        }
        return type;
    }

    /** Returns null for the commands of message streams, which a log holds too, and which only leaders propose. */
    public static @Nullable CommandType findById(byte id) {
        return BY_ID[Byte.toUnsignedInt(id)];
    }

    static CommandType ofCommand(Command command) {
        CommandType type = BY_CLASS.get(command.getClass());
        if (type == null) {
            throw new IllegalStateException("CommandType has no constant for " + command.getClass());
        }
        return type;
    }

    public byte getId() {
        return id;
    }

    public Sender getSender() {
        return sender;
    }

    /** Returns the first {@link ReplicatedFormat} whose log may hold this command. */
    public int getMinFormatVersion() {
        return minFormatVersion;
    }

    /** Reverses {@link Command#encodeBody}. Throws {@link IllegalArgumentException} for a malformed body. */
    public Command decodeBody(byte[] data, int bodyIndex, int bodyLength) {
        return recordClass.cast(layout.decode(data, bodyIndex, bodyLength));
    }

    byte[] encodeBody(Command command) {
        return layout.encode(command);
    }
}
