package io.fencelog.replica.state;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes the layout that {@link CommandCursor} reads. */
public final class EntryBuilder {
    /** A command's type and the result of {@link Command#encodeBody}. */
    public record EncodedCommand(CommandType type, byte[] body) {
        public EncodedCommand(Command command) {
            this(command.getType(), command.encodeBody());
        }
    }

    private EntryBuilder() {}

    /** Returns the data of a {@code COMMANDS} entry. Each batch must have passed {@code RecordBatch.checkLayout}. */
    public static byte[] encode(long timestampMillis, List<Command> commands) {
        return join(timestampMillis, commands.stream().map(EncodedCommand::new).toList(), ByteBuffer.allocate(0));
    }

    /** As {@link #encode}, for commands that are encoded already. The remaining {@code messageCommands} follow them. */
    public static byte[] join(long timestampMillis, List<EncodedCommand> commands, ByteBuffer messageCommands) {
        int length = Long.BYTES + messageCommands.remaining();
        for (EncodedCommand command : commands) {
            length += CommandCursor.COMMAND_HEADER_BYTES + command.body().length;
        }
        byte[] data = new byte[length];
        ByteBuffer output = LittleEndian.wrap(data).putLong(timestampMillis);
        for (EncodedCommand command : commands) {
            output.put(command.type().getId()).putInt(command.body().length).put(command.body());
        }
        output.put(messageCommands);
        return data;
    }
}
