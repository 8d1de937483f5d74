package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.messages.MessageCommands;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the commands of an entry, and passes each to its apply rule. */
final class CommandDispatcher {
    private final Versions versions;
    private final LogPosition position;
    private final DeadlineSection deadlines;
    private final RecordApplier recordApplier;
    private final CommandTable commandTable;
    private int lastCommandCount;

    // The last applied entry that was decompressed, or copied out of its chunk.
    private byte[] decompressionBuffer = new byte[0];
    private CommandCursor decompressedCommands = new CommandCursor(decompressionBuffer);
    private long decompressedIndex = -1;

    CommandDispatcher(
            Versions versions,
            LogPosition position,
            DeadlineSection deadlines,
            RecordApplier recordApplier,
            CommandTable commandTable) {
        this.versions = versions;
        this.position = position;
        this.deadlines = deadlines;
        this.recordApplier = recordApplier;
        this.commandTable = commandTable;
    }

    /** See {@link ShardState#apply}. */
    void applyCommands(LogEntry entry, @Nullable List<@Nullable Reply> replies) {
        CommandCursor commands = new CommandCursor(entry, decompressionBuffer);
        if (commands.getData() != entry.array()) {
            decompressionBuffer = commands.getData();
            decompressedCommands = commands.copyRemaining();
            decompressedIndex = entry.index();
        }
        recordApplier.beginEntry(entry, commands);
        for (lastCommandCount = 0; commands.next(); lastCommandCount++) {
            position.advanceTime(commands.getTimestampMillis());
            if (versions.hasFormat(ReplicatedFormat.V2) && MessageCommands.isMessageCommand(commands)) {
                recordApplier.applyMessageCommand(commands);
            } else if (commands.getType() == CommandCursor.BATCH_TYPE) {
                deadlines.checkDeadline();
                recordApplier.applyAppend(commands, replies);
            } else {
                Command command = CommandType.ofId(commands.getType())
                        .decodeBody(commands.getData(), commands.getBodyIndex(), commands.getBodyLength());
                Reply reply = applyControl(command, entry);
                if (replies != null) {
                    replies.add(reply);
                }
            }
        }
    }

    int getLastCommandCount() {
        return lastCommandCount;
    }

    /** See {@link ShardState#openCommands}. */
    CommandCursor openCommands(LogEntry entry) {
        return entry.index() == decompressedIndex ? decompressedCommands.copyRemaining() : new CommandCursor(entry);
    }

    Reply.Failure createUnsupportedFailure(CommandType type) {
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE,
                "command=%s needs formatVersion=%d, but the shard has formatVersion=%d until all its replicas are upgraded"
                        .formatted(type, type.getMinFormatVersion(), versions.getFormatVersion()));
    }

    private @Nullable Reply applyControl(Command command, LogEntry entry) {
        if (!versions.hasFormat(command.getType().getMinFormatVersion())) {
            return createUnsupportedFailure(command.getType());
        }
        try {
            command.checkFields();
        } catch (IllegalArgumentException invalid) {
            // An exception here would halt every replica, and again after each restart.
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(invalid.getMessage()));
        }
        return commandTable.apply(command, entry);
    }
}
