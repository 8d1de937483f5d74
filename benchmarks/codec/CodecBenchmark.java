import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.codec.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Supplier;

/**
 * Times one encode and one decode, on first use and after warm-up. Run it with the server's class path:
 * {@code java -cp CLASS_PATH benchmarks/codec/CodecBenchmark.java}.
 */
public final class CodecBenchmark {
    private static final ByteBuf FRAME = Unpooled.directBuffer(1 << 20);
    private static MessageCodec codec;

    /** Keeps the decoded message reachable, so that the compiler cannot remove its allocation. */
    static Message lastDecoded;

    public static void main(String[] arguments) {
        timeFirstUse("Ping, with the codec's construction", Message.Ping::new);
        timeFirstUse("AppendEntries", () -> createAppendEntries(170));
        timeFirstUse("VoteRequest", () -> new RaftMessage.VoteRequest(1, 2, 3, true, 4, 5));
        timeFirstUse("VoteReply", () -> new RaftMessage.VoteReply(1, 2, 3, true));
        for (int round = 0; round < 3; round++) {
            timeRepeatedUse("Append, 160 B", new Message.Call(1, 2, new Command.Append(new byte[160])), 5_000_000);
            timeRepeatedUse("Applied", new Message.CallReply(1, new Reply.Applied(2, new byte[11])), 5_000_000);
            timeRepeatedUse("AppendEntries, 170 B", createAppendEntries(170), 5_000_000);
            RaftMessage.Row reply = new RaftMessage.AppendReply(1, 2, 3, true, 4, 5, 6, false, false, true);
            timeRepeatedUse("AppendReply", new PeerMessage.Bundle(List.of(reply)), 5_000_000);
            timeRepeatedUse("AppendEntries, 256 KiB", createAppendEntries(256 << 10), 10_000);
        }
    }

    /** A repeated bundle is only copied, as for every follower but the first. */
    private static Message createAppendEntries(int dataBytes) {
        LogEntry entry = new LogEntry(4, 2, LogEntry.Kind.COMMANDS, new byte[dataBytes]);
        return new PeerMessage.Bundle(
                List.of(new RaftMessage.AppendEntries(1, 2, 3, 2, 0, 3, 0, true, List.of(entry))));
    }

    private static void timeFirstUse(String name, Supplier<Message> message) {
        long startNanos = System.nanoTime();
        if (codec == null) {
            codec = new MessageCodec();
        }
        encodeAndDecode(message.get());
        long elapsedNanos = System.nanoTime() - startNanos;
        System.out.printf("first %s: %.2f ms%n", name, elapsedNanos / 1e6);
    }

    private static void timeRepeatedUse(String name, Message message, int iterationCount) {
        long startNanos = System.nanoTime();
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            encodeAndDecode(message);
        }
        System.out.printf("%s: %d ns%n", name, (System.nanoTime() - startNanos) / iterationCount);
    }

    private static void encodeAndDecode(Message message) {
        codec.encode(message, FRAME.clear());
        lastDecoded = codec.decode(FRAME);
    }
}
