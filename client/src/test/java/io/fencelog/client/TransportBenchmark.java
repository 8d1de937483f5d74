package io.fencelog.client;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures one transport alone, against {@link AcknowledgingNode}, with 128-byte records on 40 shards. Arguments: the
 * number of clients, or 0 for the transport's own appends; the number of appends in flight; {@code pool} or {@code direct} for the
 * callback executor; {@code sessions} or {@code keys}; the granted window in MiB, or 0 for the initial one; and the number of I/O
 * threads, which is also that of the sending threads.
 */
final class TransportBenchmark {
    private static final int ROUND_COUNT = 9;
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private TransportBenchmark() {}

    public static void main(String[] arguments) {
        int clientCount = Integer.parseInt(arguments[0]);
        int threadCount = Integer.parseInt(arguments[5]);
        int maxInFlight = Integer.parseInt(arguments[1]) / threadCount;
        try (AcknowledgingNode node = new AcknowledgingNode(40)) {
            node.appendWindowBytes = Integer.parseInt(arguments[4]) << 20;
            ClientBuilder builder =
                    FencelogClient.builder().servers(node.getAddress()).ioThreads(threadCount);
            if (arguments[2].equals("direct")) {
                builder.callbackExecutor(Runnable::run);
            }
            try (FencelogTransport transport = builder.connectTransport()) {
                List<? extends LogOperations> senders = clientCount == 0
                        ? List.of(transport)
                        : IntStream.range(0, clientCount)
                                .mapToObj(index ->
                                        transport.connectClient("c" + index).join())
                                .toList();
                for (int round = 0; round < ROUND_COUNT; round++) {
                    List<CompletableFuture<Long>> counts = IntStream.range(0, threadCount)
                            .mapToObj(index -> CompletableFuture.supplyAsync(
                                    () -> countAppends(senders, maxInFlight, arguments[3].equals("keys")),
                                    task -> new Thread(task).start()))
                            .toList();
                    System.out.println(
                            counts.stream().mapToLong(CompletableFuture::join).sum() + " records/s");
                }
            }
        }
    }

    private static long countAppends(List<? extends LogOperations> senders, int maxInFlight, boolean usesKeys) {
        SplittableRandom random = new SplittableRandom();
        AtomicLong completedCount = new AtomicLong();
        byte[] key = new byte[8];
        byte[] payload = new byte[120];
        long sentCount = 0;
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < ROUND_NANOS; sentCount++) {
            while (sentCount - completedCount.get() >= maxInFlight) {
                LockSupport.parkNanos(1000);
            }
            random.nextBytes(key);
            LogOperations sender = senders.get(random.nextInt(senders.size()));
            (usesKeys
                            ? sender.append(key, payload, Long.toString(sentCount))
                            : ((FencelogClient) sender).append(key, payload))
                    .thenRun(completedCount::incrementAndGet);
        }
        return completedCount.get();
    }
}
