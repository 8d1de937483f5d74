import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.Subscription;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * An application with a subscription and its own server socket, which keeps each accepted connection until its peer closes it.
 * For each input line, it appends a record with that idempotency key, and prints the append's result, the subscription's state
 * and its record count. Arguments: the servers, and the port to listen on.
 */
public class DescriptorShortage {
    public static void main(String[] arguments) throws Exception {
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport();
        AtomicInteger recordCount = new AtomicInteger();
        Subscription subscription = transport.subscribe(0, 0, page -> recordCount.addAndGet(page.records().size()));
        ServerSocket listener = new ServerSocket(Integer.parseInt(arguments[1]), 512, InetAddress.getLoopbackAddress());
        new Thread(() -> acceptConnections(listener)).start();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String key = input.readLine(); key != null; key = input.readLine()) {
            String appendResult = describeResult(transport.append(new byte[1], new byte[1], key), 15);
            System.out.println(appendResult + "|" + describeResult(subscription.getCompletion(), 2) + "|" + recordCount);
        }
    }

    private static void acceptConnections(ServerSocket listener) {
        while (true) {
            try {
                Socket connection = listener.accept();
                new Thread(() -> awaitClose(connection)).start();
            } catch (IOException e) {
                LockSupport.parkNanos(1_000_000);
            }
        }
    }

    private static void awaitClose(Socket connection) {
        try (connection) {
            connection.getInputStream().read();
        } catch (IOException e) {
            // A reset ends the connection too.
        }
    }

    private static String describeResult(CompletableFuture<?> call, int timeoutSeconds) {
        return call.thenApply(value -> value.getClass().getSimpleName())
                .exceptionally(failure -> failure.getCause().toString())
                .completeOnTimeout("running", timeoutSeconds, TimeUnit.SECONDS)
                .join();
    }
}
