import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerQuery;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;

/** Usage: SERVERS CONCURRENCY ACCOUNT_COUNT SECONDS. Reads ACCOUNT_COUNT balances per query from all shards, in a closed loop. */
public final class BalanceScan {
    public static void main(String[] arguments) throws Exception {
        try (FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport()) {
            int shardCount = transport.getShardCount();
            byte[][] queries = new byte[shardCount][];
            for (int shard = 0; shard < shardCount; shard++) {
                int targetShard = shard;
                queries[shard] = LedgerQuery.encodeBalances(LongStream.iterate(1, account -> account + 1)
                        .filter(account -> Accounts.getShard(account, shardCount) == targetShard)
                        .limit(Integer.parseInt(arguments[2]))
                        .toArray());
            }
            Semaphore permits = new Semaphore(Integer.parseInt(arguments[1]));
            Map<String, Integer> outcomeCounts = new ConcurrentHashMap<>();
            System.out.println("started");
            long startNanos = System.nanoTime();
            int[] successCountsBySecond = new int[Integer.parseInt(arguments[3])];
            for (int index = 0; (System.nanoTime() - startNanos) / 1_000_000_000 < successCountsBySecond.length; ) {
                if (permits.tryAcquire(100, java.util.concurrent.TimeUnit.MILLISECONDS)) {
                    int shard = index++ % shardCount;
                    transport.query(shard, queries[shard]).whenComplete((answer, failure) -> {
                        int second = (int) ((System.nanoTime() - startNanos) / 1_000_000_000);
                        if (failure == null && second < successCountsBySecond.length) {
                            successCountsBySecond[second]++;
                        }
                        outcomeCounts.merge(failure == null ? "answered" : "failed", 1, Integer::sum);
                        permits.release();
                    });
                }
            }
            System.out.println("queries=" + outcomeCounts + " answered_by_second=" + java.util.Arrays.toString(successCountsBySecond));
            Runtime.getRuntime().halt(0);
        }
    }
}
