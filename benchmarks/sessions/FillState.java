import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Fills a test cluster with state, until a count is reached or the cluster answers {@code STATE_FULL}. Each client has a
 * new ID, deposits into new accounts, and closes.
 *
 * <pre>
 * java -cp 'cli/target/runtime/*' benchmarks/sessions/FillState.java HOST:PORT CLIENT_COUNT ACCOUNTS_PER_CLIENT
 * </pre>
 */
public final class FillState {
    /** Closing a client blocks, so this is the number of open clients. */
    private static final int MAX_THREAD_COUNT = 1000;

    private static final int MAX_PENDING_DEPOSITS = 200_000;

    private static final AtomicInteger NEXT_INDEX = new AtomicInteger();
    private static final AtomicInteger CLOSED_COUNT = new AtomicInteger();

    public static void main(String[] arguments) {
        int clientCount = Integer.parseInt(arguments[1]);
        int accountCount = Integer.parseInt(arguments[2]);
        long startNanos = System.nanoTime();
        try (FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport()) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(
                                    () -> runClients(transport, clientCount, accountCount),
                                    task -> new Thread(task).start()))
                            .limit(Math.min(MAX_THREAD_COUNT, 1 + MAX_PENDING_DEPOSITS / accountCount))
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof FencelogException refusal) || refusal.getCode() != ErrorCode.STATE_FULL) {
                throw e;
            }
            System.out.println(refusal.getMessage());
        }
        System.out.printf("closed %,d clients in %.1f s%n", CLOSED_COUNT.get(), (System.nanoTime() - startNanos) / 1e9);
    }

    private static void runClients(FencelogTransport transport, int clientCount, long accountCount) {
        for (int index = NEXT_INDEX.getAndIncrement(); index < clientCount; index = NEXT_INDEX.getAndIncrement()) {
            // Bench accepts a cluster only if the ID of every record's client has its prefix.
            try (FencelogClient client = transport.connectClient("bench.fill-" + index).join()) {
                LedgerClient ledger = new LedgerClient(client);
                for (CompletableFuture<LedgerOutcome> deposit : LongStream.range(index * accountCount, (index + 1) * accountCount)
                        .mapToObj(account -> ledger.deposit(account + 1, 1))
                        .toList()) {
                    if (!(deposit.join() instanceof LedgerOutcome.Posted)) {
                        throw new IllegalStateException("clientId=" + client.getClientId() + " got outcome=" + deposit.join());
                    }
                }
            }
            CLOSED_COUNT.incrementAndGet();
        }
    }
}
