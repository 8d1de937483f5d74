package io.fencelog.replica.state;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Writes the layout that {@link CommandCursor} reads. */
public final class EntryBuilder {
    private static final ThreadLocal<byte[]> ORIGINAL_DATA =
            ThreadLocal.withInitial(() -> new byte[EntryCompression.MAX_ORIGINAL_BYTES]);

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
        byte[] data = new byte[computeLength(commands, messageCommands)];
        writeData(data, timestampMillis, commands, messageCommands);
        return data;
    }

    /** Returns {@link EntryCompression#compress} of {@link #join}, and allocates no array for the data before its compression. */
    public static byte[] joinCompressed(
            long timestampMillis, List<EncodedCommand> commands, ByteBuffer messageCommands) {
        int length = computeLength(commands, messageCommands);
        if (length > EntryCompression.MAX_ORIGINAL_BYTES) {
            return join(timestampMillis, commands, messageCommands);
        }
        byte[] buffer = ORIGINAL_DATA.get();
        writeData(buffer, timestampMillis, commands, messageCommands);
        byte[] compressed = EntryCompression.compress(buffer, length);
        return compressed == buffer ? Arrays.copyOf(buffer, length) : compressed;
    }

    private static int computeLength(List<EncodedCommand> commands, ByteBuffer messageCommands) {
        int length = Long.BYTES + messageCommands.remaining();
        for (EncodedCommand command : commands) {
            length += CommandCursor.COMMAND_HEADER_BYTES + command.body().length;
        }
        return length;
    }

    private static void writeData(
            byte[] data, long timestampMillis, List<EncodedCommand> commands, ByteBuffer messageCommands) {
        ByteBuffer output = LittleEndian.wrap(data).putLong(timestampMillis);
        for (EncodedCommand command : commands) {
            output.put(command.type().getId()).putInt(command.body().length).put(command.body());
        }
        output.put(messageCommands);
    }
}
