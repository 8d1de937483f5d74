import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Usage: SERVERS FORMAT. Connects clients whose IDs are FORMAT with a UUID and random letters until one fails, and prints that failure. */
public final class RandomClientIds {
    public static void main(String[] arguments) throws Exception {
        int clientCount = 0;
        try (FencelogTransport transport =
                FencelogClient.builder().servers(arguments[0]).sessionsOnDemand(true).connectTransport()) {
            while (true) {
                UUID uuid = UUID.nameUUIDFromBytes(Integer.toString(clientCount).getBytes());
                String letters = new String(new Random(uuid.hashCode()).ints(20, 'g', 'z').toArray(), 0, 20);
                transport.connectClient(arguments[1].formatted(uuid, letters)).join().close();
                clientCount++;
            }
        } catch (CompletionException failure) {
            System.out.println("clientCount=" + clientCount + " " + failure.getCause());
        }
    }
}
