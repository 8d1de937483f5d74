package io.fencelog.harness.bench;

import io.fencelog.api.ErrorCode;
import io.fencelog.harness.bench.load.GeneratorAffinity;
import io.fencelog.harness.bench.workload.AccountSampler;
import io.fencelog.harness.bench.workload.Workload;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.server.affinity.ProcessorSet;
import io.fencelog.server.affinity.ThreadAffinity;
import io.fencelog.server.status.StatusReport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The peak workload over HTTP, open loop: Poisson arrivals, Zipf accounts, 64 clients, 128-byte records and one read per
 * ten writes. Latency runs from the intended send time. Every node's status, readiness and metrics are polled meanwhile.
 * With a batch size, the writes have random idempotency keys. Batches of more than one go to random nodes, and have no reads.
 *
 * <p>Each transfer's debit is funded beforehand, untimed, and the first third of the transfers is a warm-up. The run
 * fails unless every write is posted and the balances of a sample of accounts have changed by the expected amounts.
 */
final class HttpLoad {
    private static final int THREAD_COUNT = 3;
    private static final String MAIN_THREAD_NAME = "java";
    private static final int CLIENT_COUNT = 64;
    private static final int WRITES_PER_READ = 10;
    private static final int CHECKED_ACCOUNT_COUNT = 300;
    private static final int POLL_INTERVAL_MILLIS = 250;
    private static final String MEMO =
            Base64.getEncoder().encodeToString(new byte[128 - LedgerOperation.Transfer.BYTES]);

    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
            THREAD_COUNT, new DefaultThreadFactory("fencelog-client"), NioIoHandler.newFactory());
    private final SplittableRandom random = new SplittableRandom();
    private final String clientPrefix = "http-" + UUID.randomUUID() + "-";
    private final Histogram writeMicros = new SynchronizedHistogram(3);
    private final Histogram readMicros = new SynchronizedHistogram(3);
    private final Histogram statusMicros = new SynchronizedHistogram(3);
    private final AtomicLong pendingCount = new AtomicLong();
    private final AtomicLong retryCount = new AtomicLong();
    private final List<List<HttpPool>> poolsByThreadAndNode = new ArrayList<>();
    private final StatusReport cluster;
    private final int[] leaderIndexByShard;
    private final long[][] sequenceByClientAndShard;
    private final boolean routesToLeader;

    /** 0 for the requests of sessions. */
    private final int keyedBatchSize;

    private final List<String> unsentBodies = new ArrayList<>();

    private HttpLoad(URI nodeUri, boolean routesToLeader, int keyedBatchSize) {
        this.keyedBatchSize = keyedBatchSize;
        this.routesToLeader = routesToLeader;
        cluster = fetchStatus(new HttpPool(threads.next(), nodeUri.getHost(), nodeUri.getPort()));
        for (int index = 0; index < THREAD_COUNT; index++) {
            EventLoop thread = threads.next();
            poolsByThreadAndNode.add(cluster.nodes().stream()
                    .map(node -> new HttpPool(thread, node.host(), node.httpPort()))
                    .toList());
        }
        leaderIndexByShard = new int[cluster.shardCount()];
        sequenceByClientAndShard = new long[CLIENT_COUNT][cluster.shardCount()];
    }

    /** Takes NODE_URL, RATE, SECONDS, {@code leader} or {@code random}, and KEYED_BATCH_SIZE. */
    public static void main(String[] arguments) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> exitWithFailure(failure));
        HttpLoad load =
                new HttpLoad(URI.create(arguments[0]), arguments[3].equals("leader"), Integer.parseInt(arguments[4]));
        ThreadAffinity.start(
                load.cluster.nodes().size(),
                name -> name.equals(MAIN_THREAD_NAME) ? ProcessorSet.LOOP : GeneratorAffinity.selectProcessors(name));
        load.runWorkload(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        System.exit(0);
    }

    private void runWorkload(int rate, int seconds) throws InterruptedException {
        int transferCount = rate * seconds * 3 / 2;
        AccountSampler sampler = new AccountSampler(Workload.createPeak(), random);
        long[] debits = LongStream.generate(() -> sampler.sampleAccount(0)).limit(transferCount).toArray();
        long[] credits = LongStream.generate(() -> sampler.sampleAccount(0)).limit(transferCount).toArray();
        Map<Long, Long> deposits = new HashMap<>();
        LongStream.of(debits).forEach(account -> deposits.merge(account, 1L, Long::sum));
        long[] fundedAccounts = LongStream.of(debits).distinct().toArray();
        Map<Long, Long> expectedBalances = predictBalances(fundedAccounts, credits);

        for (int client = 0; client < CLIENT_COUNT; client++) {
            String body = "{\"clientId\":\"" + clientPrefix + client + "\",\"nonce\":\"" + clientPrefix + "\"}";
            callCluster(client, 0, "/v1/sessions", body).join();
        }
        cluster.nodes().forEach(node -> new Thread(() -> pollStatus(node)).start());
        generateArrivals(rate, fundedAccounts.length, (index, startNanos) -> {
            long account = fundedAccounts[index];
            sendWrite("deposits", account, "\"account\":" + account, deposits.get(account), startNanos);
            if (index == fundedAccounts.length - 1) {
                sendBatch("deposits", startNanos);
            }
        });
        generateArrivals(rate, transferCount, (index, startNanos) -> {
            if (index == transferCount / 3) {
                List.of(writeMicros, readMicros, statusMicros).forEach(Histogram::reset);
                retryCount.set(0);
            }
            String accounts = "\"debitAccount\":" + debits[index] + ",\"creditAccount\":" + credits[index];
            sendWrite("transfers", debits[index], accounts, 1, startNanos);
            if (index == transferCount - 1) {
                sendBatch("transfers", startNanos);
            }
            if (keyedBatchSize <= 1 && index % WRITES_PER_READ == 0) {
                recordLatency(readBalance(credits[index]), readMicros, startNanos);
            }
        });

        expectedBalances.forEach((account, expected) ->
                checkEqual("balance of account " + account, awaitBalance(account, expected), expected));
        printLatency("transfers", writeMicros);
        printLatency("reads", readMicros);
        printLatency("status", statusMicros);
        System.out.println("retries after 503: " + retryCount + "; correct balances: " + expectedBalances.size());
    }

    /** Returns the balance once the credits in transit have raised it to {@code expected}, or after ten seconds. */
    private long awaitBalance(long account, long expected) {
        long deadlineNanos = System.nanoTime() + 10_000_000_000L;
        long balance = readBalance(account).join();
        while (balance < expected && System.nanoTime() < deadlineNanos) {
            balance = readBalance(account).join();
        }
        return balance;
    }

    /** Deposits equal debits, so a balance changes only by credits. */
    private Map<Long, Long> predictBalances(long[] accounts, long[] credits) {
        Map<Long, Long> balances = new HashMap<>();
        LongStream.of(accounts)
                .limit(CHECKED_ACCOUNT_COUNT)
                .forEach(account -> balances.put(account, readBalance(account).join()));
        LongStream.of(credits).forEach(payee -> balances.computeIfPresent(payee, (account, balance) -> balance + 1));
        return balances;
    }

    /** Calls {@code sender} with each index and its intended time, then waits for the replies. */
    private void generateArrivals(int rate, int count, BiConsumer<Integer, Long> sender) throws InterruptedException {
        findLeaders();
        long intendedNanos = System.nanoTime();
        for (int index = 0; index < count; index++) {
            intendedNanos += (long) (random.nextExponential() * 1e9 / rate);
            while (System.nanoTime() < intendedNanos) {
                LockSupport.parkNanos(intendedNanos - System.nanoTime());
            }
            sender.accept(index, intendedNanos);
        }
        while (pendingCount.get() > 0) {
            Thread.sleep(10);
        }
    }

    private void sendWrite(String operation, long keyAccount, String accountFields, long amount, long startNanos) {
        int client = random.nextInt(CLIENT_COUNT);
        int shard = getShard(keyAccount);
        String requestId = clientPrefix + client + ":" + shard + ":1:" + ++sequenceByClientAndShard[client][shard];
        String identity = keyedBatchSize == 0
                ? "\"requestId\":\"" + requestId
                : "\"idempotencyKey\":\"" + new UUID(random.nextLong() & ~0x7000L, random.nextLong());
        String body = "{" + identity + "\"," + accountFields + ",\"amount\":" + amount + ",\"memo\":\"" + MEMO + "\"}";
        if (keyedBatchSize > 1) {
            unsentBodies.add(body);
            if (unsentBodies.size() == keyedBatchSize) {
                sendBatch(operation, startNanos);
            }
            return;
        }
        CompletableFuture<?> checked = callCluster(client, chooseNode(shard), "/v1/ledger/" + operation, body)
                .thenAccept(verdict -> checkEqual(requestId, verdict.path("result").asString(""), "ok"));
        recordLatency(checked, writeMicros, startNanos);
    }

    /** A batch is timed from the intended time of its last write. */
    private void sendBatch(String operation, long startNanos) {
        if (!unsentBodies.isEmpty()) {
            String body = "{\"requests\":[" + String.join(",", unsentBodies) + "]}";
            unsentBodies.clear();
            String path = "/v1/ledger/" + operation + "/batch";
            int nodeIndex = random.nextInt(cluster.nodes().size());
            recordLatency(postBatch(random.nextInt(CLIENT_COUNT), nodeIndex, path, body), writeMicros, startNanos);
        }
    }

    /** Repeats the whole batch while one of its writes has the status 503. */
    private CompletableFuture<Void> postBatch(int client, int nodeIndex, String path, String body) {
        return callCluster(client, nodeIndex, path, body).thenCompose(reply -> {
            for (JsonNode response : reply.get("responses")) {
                if (response.get("status").intValue() == 503) {
                    retryCount.incrementAndGet();
                    return postBatch(client, nodeIndex + 1, path, body);
                }
                checkEqual(path, response.get("body").path("result").asString(""), "ok");
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    private CompletableFuture<Long> readBalance(long account) {
        String path = "/v1/ledger/accounts/" + account;
        return callCluster(random.nextInt(CLIENT_COUNT), chooseNode(getShard(account)), path, "")
                .thenApply(reply -> reply.get("balance").longValue());
    }

    /** Repeats a call through the next node while its error is retriable. */
    private CompletableFuture<JsonNode> callCluster(int client, int nodeIndex, String path, String body) {
        List<HttpPool> pools = poolsByThreadAndNode.get(client % THREAD_COUNT);
        return pools.get(nodeIndex % pools.size()).sendRequest(path, body).thenCompose(reply -> {
            if (!reply.has("error")) {
                return CompletableFuture.completedFuture(reply);
            }
            if (!ErrorCode.valueOf(reply.get("error").asString()).isRetriable()) {
                throw new IllegalStateException(path + " returned " + reply);
            }
            retryCount.incrementAndGet();
            return callCluster(client, nodeIndex + 1, path, body);
        });
    }

    private void recordLatency(CompletableFuture<?> call, Histogram histogram, long startNanos) {
        pendingCount.incrementAndGet();
        call.whenComplete((unused, failure) -> {
            if (failure != null) {
                exitWithFailure(failure);
            }
            histogram.recordValue((System.nanoTime() - startNanos) / 1000);
            pendingCount.decrementAndGet();
        });
    }

    private void pollStatus(NodeInfo node) {
        URI base = URI.create("http://" + node.host() + ":" + node.httpPort());
        while (true) {
            for (String path : List.of("/v1/status", "/readyz", "/metrics")) {
                long startNanos = System.nanoTime();
                try (InputStream input = base.resolve(path).toURL().openStream()) {
                    input.readAllBytes();
                } catch (IOException e) {
                    System.err.println(e);
                }
                statusMicros.recordValue((System.nanoTime() - startNanos) / 1000);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS));
        }
    }

    private void findLeaders() {
        List<HttpPool> pools = poolsByThreadAndNode.get(0);
        for (HttpPool pool : pools) {
            fetchStatus(pool).shards().stream()
                    .filter(replica -> replica.role() == ReplicaRole.LEADER)
                    .forEach(replica -> leaderIndexByShard[replica.shard()] = pools.indexOf(pool));
        }
    }

    private int chooseNode(int shard) {
        return routesToLeader ? leaderIndexByShard[shard] : random.nextInt(cluster.nodes().size());
    }

    private int getShard(long account) {
        return Accounts.getShard(account, cluster.shardCount());
    }

    private static StatusReport fetchStatus(HttpPool pool) {
        return new JsonMapper().treeToValue(pool.sendRequest("/v1/status", "").join(), StatusReport.class);
    }

    private static void checkEqual(String subject, Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new IllegalStateException(subject + ": expected " + expected + ", found " + actual);
        }
    }

    private static void printLatency(String name, Histogram micros) {
        System.out.printf("%-9s count %7d", name, micros.getTotalCount());
        for (double percentile : new double[] {50, 99, 99.9, 100}) {
            System.out.printf("  p%s %.2f ms", percentile, micros.getValueAtPercentile(percentile) / 1e3);
        }
        System.out.println();
    }

    private static void exitWithFailure(Throwable failure) {
        failure.printStackTrace();
        System.exit(1);
    }
}
