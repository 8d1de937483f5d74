package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.netty.buffer.Unpooled;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SlowUploadTest {
    @Test
    void nodeReportsProgressWhileAFrameIsIncomplete() throws Exception {
        try (TestNode node = new TestNode(1, null);
                BlockingConnection client = BlockingConnection.openClient(node)) {
            FutureTask<Message> received = new FutureTask<>(client::receiveAnyMessage);
            new Thread(received).start();
            client.sendBytes(Unpooled.buffer().writeIntLE(1 << 20));
            while (!received.isDone()) {
                client.sendBytes(Unpooled.buffer().writeByte(0));
                Thread.sleep(10);
            }
            assertThat(received.get())
                    .isEqualTo(new Message.CallReply(Message.CallReply.PROGRESS_CALL_ID, new Reply.Done()));
        }
    }
}
