import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Usage: SERVERS FORMAT. Connects clients whose IDs are FORMAT with a UUID until one fails, and prints their count and that failure. */
public final class RandomClientIds {
    public static void main(String[] arguments) throws Exception {
        int clientCount = 0;
        try (FencelogTransport transport =
                FencelogClient.builder().servers(arguments[0]).sessionsOnDemand(true).connectTransport()) {
            while (true) {
                UUID uuid = UUID.nameUUIDFromBytes(Integer.toString(clientCount).getBytes());
                transport.connectClient(arguments[1].formatted(uuid)).join().close();
                clientCount++;
            }
        } catch (CompletionException failure) {
            System.out.println("clientCount=" + clientCount + " " + failure.getCause());
        }
    }
}
