import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.LongStream;

/**
 * Usage: SERVERS. Each input line is "SECONDS READS_PER_SECOND DEPOSITS_PER_SECOND SCAN_CONCURRENCY SCAN_ACCOUNT_COUNT", and
 * yields one line of results. A read asks for one balance, and the scan keeps queries of many balances in flight on shard 0.
 */
public final class BalanceLoad {
    static final class Results {
        final List<Long> latenciesMillis = Collections.synchronizedList(new ArrayList<>());
        final AtomicInteger failedCount = new AtomicInteger();
        volatile String lastFailure = "";

        CompletableFuture<?> measureCall(CompletableFuture<?> call) {
            long startNanos = System.nanoTime();
            return call.handle((result, failure) -> {
                latenciesMillis.add((System.nanoTime() - startNanos) / 1_000_000);
                if (failure != null) {
                    failedCount.incrementAndGet();
                    lastFailure = " " + failure.getMessage();
                }
                return null;
            });
        }

        @Override
        public String toString() {
            List<Long> sorted = new ArrayList<>(latenciesMillis);
            Collections.sort(sorted);
            int count = sorted.size();
            return count == 0 ? "none" : "count=%d failed=%s p50=%d p99=%d max=%d%s".formatted(
                    count, failedCount, sorted.get(count / 2), sorted.get(count * 99 / 100), sorted.get(count - 1), lastFailure);
        }
    }

    public static void main(String[] arguments) throws Exception {
        FencelogClient client = FencelogClient.builder().servers(arguments[0]).clientId("balance-load").connect();
        int shardCount = client.getShardCount();
        int accountCount = 400;
        AtomicLongArray sentCounts = new AtomicLongArray(accountCount);
        AtomicLongArray minBalances = new AtomicLongArray(accountCount);
        AtomicLongArray committedCounts = new AtomicLongArray(accountCount);
        AtomicInteger wrongCount = new AtomicInteger();
        Random random = new Random();
        System.out.println("started");
        for (Scanner input = new Scanner(System.in); input.hasNextInt(); ) {
            int seconds = input.nextInt(), readRate = input.nextInt(), depositRate = input.nextInt();
            Semaphore scanPermits = new Semaphore(input.nextInt());
            byte[] scanQuery = LedgerQuery.encodeBalances(LongStream.iterate(1, account -> account + 1)
                    .filter(account -> Accounts.getShard(account, shardCount) == 0).limit(input.nextInt()).toArray());
            Results reads = new Results(), shardZeroReads = new Results(), deposits = new Results(), scans = new Results();
            List<CompletableFuture<?>> calls = new ArrayList<>();
            long startNanos = System.nanoTime(), readCount = 0, depositCount = 0;
            for (double elapsed = 0; elapsed < seconds; elapsed = (System.nanoTime() - startNanos) / 1e9) {
                for (; readCount < elapsed * readRate; readCount++) {
                    int account = random.nextInt(accountCount), shard = Accounts.getShard(account, shardCount);
                    long minBalance = minBalances.get(account);
                    calls.add((shard == 0 ? shardZeroReads : reads).measureCall(
                            client.query(shard, LedgerQuery.encodeBalance(account)).thenAccept(answer -> {
                                long balance = LedgerQuery.decodeBalance(answer);
                                if (balance < minBalance || balance > sentCounts.get(account)) {
                                    wrongCount.incrementAndGet();
                                }
                                minBalances.accumulateAndGet(account, balance, Math::max);
                            })));
                }
                for (; depositCount < elapsed * depositRate; depositCount++) {
                    int account = random.nextInt(accountCount);
                    LedgerOperation deposit = new LedgerOperation.Deposit(account, 1);
                    sentCounts.incrementAndGet(account);
                    calls.add(deposits.measureCall(client.append(deposit.getKey(), deposit.encode(new byte[0])).thenAccept(outcome -> {
                        if (!(outcome instanceof io.fencelog.api.Committed)) {
                            throw new IllegalStateException(outcome.toString());
                        }
                        minBalances.accumulateAndGet(account, committedCounts.incrementAndGet(account), Math::max);
                    })));
                }
                while (scanPermits.tryAcquire()) {
                    calls.add(scans.measureCall(client.query(0, scanQuery)).thenRun(scanPermits::release));
                }
                Thread.sleep(2);
            }
            CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).join();
            System.out.println("wrong=" + wrongCount + " | shard_0_reads: " + shardZeroReads + " | other_reads: " + reads
                    + " | deposits: " + deposits + " | scans: " + scans);
        }
        Runtime.getRuntime().halt(0);
    }
}
