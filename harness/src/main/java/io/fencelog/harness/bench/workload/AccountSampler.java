package io.fencelog.harness.bench.workload;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws account numbers from 1 to {@code accounts} by popularity. It belongs to one thread. */
public final class AccountSampler {
    static final int MAX_ACCOUNTS = 1_000_000_000;

    /** A prime above {@link #MAX_ACCOUNTS}, so multiplying by it permutes the ranks for every account count. */
    private static final long RANK_STRIDE = 2_654_435_761L;

    private static final int CHECKED_POPULAR_COUNT = 1000;
    private static final int CHECKED_SPREAD_COUNT = 17_000;

    private final Workload.Data data;
    private final RandomGenerator random;
    private final DiscreteSampler zipfSampler;

    /** Makes the popular accounts, and with them the busiest shards, depend on the seed. */
    private final long rankShift;

    public AccountSampler(Workload workload, RandomGenerator random) {
        this.data = workload.data();
        this.random = random;
        zipfSampler = RejectionInversionZipfSampler.of(random::nextLong, data.accounts(), data.zipfExponent());
        rankShift = new SplittableRandom(workload.seed()).nextInt(data.accounts());
    }

    /** Returns an account to debit or read at {@code second} of the run. */
    public long sampleAccount(double second) {
        Workload.HotAccounts hot = data.hotAccounts();
        // Hot accounts come from the least popular ranks, so that their share is the configured one.
        return hot == null || random.nextDouble() >= hot.share()
                ? getAccount(zipfSampler.sample())
                : sampleHotAccount(hot, 0, second);
    }

    /** Returns an account to credit at {@code second} of the run. */
    long samplePayee(double second) {
        Workload.HotAccounts hot = data.hotPayees();
        // Hot payees start in the middle of the ranks, so that they are not the hot payers as well.
        return hot == null || random.nextDouble() >= hot.share()
                ? 1L + random.nextInt(data.accounts())
                : sampleHotAccount(hot, data.accounts() / 2, second);
    }

    /**
     * Returns the accounts whose balances a sample check compares: the most popular ones, the first hot ones, and others of all ranks.
     * They depend only on the workload.
     */
    public long[] selectCheckedAccounts() {
        LongStream popular = LongStream.rangeClosed(1, CHECKED_POPULAR_COUNT);
        LongStream hot = LongStream.range(0, CHECKED_POPULAR_COUNT)
                .flatMap(index -> LongStream.of(-index, data.accounts() / 2 - index));
        LongStream spread =
                LongStream.range(0, CHECKED_SPREAD_COUNT).map(index -> index * data.accounts() / CHECKED_SPREAD_COUNT);
        return LongStream.concat(LongStream.concat(popular, hot), spread)
                .map(rank -> getAccount(Math.floorMod(rank, data.accounts())))
                .distinct()
                .toArray();
    }

    private long sampleHotAccount(Workload.HotAccounts hot, long firstRank, double second) {
        long rotation = hot.rotateEverySeconds() == 0 ? 0 : (long) (second / hot.rotateEverySeconds());
        return getAccount(
                Math.floorMod(firstRank - rotation * hot.count() - random.nextInt(hot.count()), data.accounts()));
    }

    private long getAccount(long rank) {
        return 1 + (rank * RANK_STRIDE + rankShift) % data.accounts();
    }
}
