package io.fencelog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Sharding;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerOperation.Deposit;
import io.fencelog.ledger.LedgerOperation.Transfer;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LedgerPropertiesTest {
    private static final int ACCOUNT_COUNT = 8;

    @Property
    void accountShardIsTheShardOfItsKey(@ForAll long seed, @ForAll @IntRange(min = 1) int shardCount) {
        SplittableRandom random = new SplittableRandom(seed);
        long powerOfTen = BigInteger.TEN.pow(random.nextInt(19)).longValueExact();
        for (long account :
                new long[] {random.nextLong() >>> random.nextInt(1, 64), powerOfTen, powerOfTen - 1, Long.MAX_VALUE}) {
            assertThat(Accounts.getShard(account, shardCount))
                    .isEqualTo(Sharding.getShard(Accounts.getKey(account), shardCount));
        }
    }

    @Property(tries = 3000)
    void payloadEitherRoundTripsOrIsRefused(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] payload = new byte[random.nextInt(1, 40)];
        random.nextBytes(payload);
        payload[0] = (byte) random.nextInt(5);
        LedgerResult result = new LedgerShards().apply(0, payload);
        try {
            assertThat(payload).startsWith(LedgerOperation.decode(payload).encode());
        } catch (IllegalArgumentException malformed) {
            assertThat(result.status()).isIn(LedgerStatus.MALFORMED, LedgerStatus.WRONG_SHARD);
        }
    }

    /** An exception in {@code apply} would halt a shard, and a posted record that no reader decodes would stop its subscribers. */
    @Property(tries = 5000)
    void damagedPayloadIsMalformedExactlyIfItDoesNotDecode(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long account = LedgerShards.findAccount(0, 0);
        List<Leg> legs = List.of(new Leg(1, 2), new Leg(3, 4));
        List<LedgerOperation> operations = List.of(
                new Deposit(account, 1, "EUR"),
                new Transfer(account, 1, 1, "EUR"),
                new LedgerOperation.MultiLegTransfer(account, legs, null),
                new LedgerOperation.Withdrawal(account, 1, null),
                new LedgerOperation.Hold(account, 1, 1, null),
                new LedgerOperation.Capture(account, "hold", legs, "EUR"),
                new LedgerOperation.VoidHold(account, "hold", null),
                new LedgerOperation.AccountSettings(account, null, true, "EUR"));
        byte[] original = operations.get(random.nextInt(operations.size())).encode();
        byte[] payload = Arrays.copyOf(original, original.length + random.nextInt(-2, 40));
        payload[random.nextInt(payload.length)] =
                (byte) (random.nextBoolean() ? random.nextInt(-1, 18) : random.nextInt());
        LedgerShards ledger = LedgerShards.createCurrent();
        ledger.getMachine(0).prefetch(ledger.createView(0, payload));
        ledger.getMachine(0).growsState(ledger.createView(0, payload));
        ledger.getMachine(0).findPrerequisiteKey(ledger.createView(0, payload));
        LedgerStatus status = ledger.apply(0, payload).status();
        LedgerOperation operation;
        try {
            operation = LedgerOperation.decode(payload);
        } catch (IllegalArgumentException malformed) {
            assertThat(status).isEqualTo(LedgerStatus.MALFORMED);
            return;
        }
        assertThat(status != LedgerStatus.MALFORMED
                        || operation instanceof Credit
                        || operation instanceof LedgerOperation.Hold)
                .as("%s", operation)
                .isTrue();
    }

    @Property(tries = 200)
    void matchesModelUnderRepeatedAndReorderedCredits(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        long maxAmount = random.nextBoolean() ? 100 : Long.MAX_VALUE;
        LedgerShards ledger = new LedgerShards();
        Model model = new Model();
        for (int step = 0; step < 300; step++) {
            long account = random.nextInt(ACCOUNT_COUNT);
            long amount = random.nextLong(1, maxAmount);
            LedgerOperation operation = random.nextInt(4) == 0
                    ? new Deposit(account, amount)
                    : new Transfer(account, random.nextInt(ACCOUNT_COUNT), amount);
            if (!model.issued.isEmpty() && random.nextBoolean()) {
                operation = model.issued.get(random.nextInt(model.issued.size()));
            }
            assertThat(ledger.apply(operation)).isEqualTo(model.apply(operation));
            if (random.nextInt(50) == 0) {
                int shard = LedgerShards.getShard(account);
                long stateHash = ledger.getMachine(shard).getStateHash();
                ledger.restore(shard, ledger.getMachine(shard).snapshot());
                assertThat(ledger.getMachine(shard).getStateHash()).isEqualTo(stateHash);
            }
        }

        BigInteger[] balanceSums = {BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO};
        for (long account = 0; account < ACCOUNT_COUNT; account++) {
            assertThat(model.getBalance(account)).isEqualTo(ledger.getBalance(account));
            int shard = LedgerShards.getShard(account);
            balanceSums[shard] = balanceSums[shard].add(model.getBalance(account));
        }
        BigInteger inTransit = BigInteger.ZERO;
        for (int shard = 0; shard < LedgerShards.SHARD_COUNT; shard++) {
            LedgerTotals totals = ledger.getTotals(shard);
            assertThat(totals.getNetBalance()).isZero();
            assertThat(totals.balanceSum()).isEqualTo(balanceSums[shard]);
            inTransit = totals.pairs().stream()
                    .map(LedgerTotals.Pair::clearingBalance)
                    .reduce(inTransit, BigInteger::add);
        }
        assertThat(inTransit)
                .isEqualTo(model.issued.stream()
                        .filter(credit -> !model.posted.contains(credit))
                        .map(credit -> BigInteger.valueOf(credit.amount()))
                        .reduce(BigInteger.ZERO, BigInteger::add));
    }

    /** All shards of a ledger in unbounded integers and lists. */
    private static final class Model {
        private final Map<Long, BigInteger> balances = new HashMap<>();
        private final List<Credit> issued = new ArrayList<>();
        private final List<Credit> posted = new ArrayList<>();

        LedgerResult apply(LedgerOperation operation) {
            if (operation instanceof Deposit deposit) {
                return new LedgerResult(addAmount(deposit.account(), deposit.amount()), 0);
            }
            return operation instanceof Credit credit ? applyCredit(credit) : applyTransfer((Transfer) operation);
        }

        BigInteger getBalance(long account) {
            return balances.getOrDefault(account, BigInteger.ZERO);
        }

        private LedgerResult applyTransfer(Transfer transfer) {
            LedgerStatus status = addAmount(transfer.debitAccount(), -transfer.amount());
            int source = LedgerShards.getShard(transfer.debitAccount());
            if (status != LedgerStatus.OK) {
                return new LedgerResult(status, 0);
            }
            if (source != LedgerShards.getShard(transfer.creditAccount())) {
                long number = getNextNumber(issued, source, transfer.creditAccount());
                issued.add(new Credit(source, number, transfer.creditAccount(), transfer.amount()));
                return new LedgerResult(status, number);
            }
            status = addAmount(transfer.creditAccount(), transfer.amount());
            if (status != LedgerStatus.OK) {
                addAmount(transfer.debitAccount(), transfer.amount());
            }
            return new LedgerResult(status, 0);
        }

        private LedgerResult applyCredit(Credit credit) {
            if (posted.contains(credit)) {
                return new LedgerResult(LedgerStatus.ALREADY_CREDITED, 0);
            }
            long expected = getNextNumber(posted, credit.sourceShard(), credit.account());
            if (credit.pairNumber() != expected) {
                return new LedgerResult(LedgerStatus.CREDIT_OUT_OF_ORDER, expected);
            }
            LedgerStatus status = addAmount(credit.account(), credit.amount());
            if (status == LedgerStatus.OK) {
                posted.add(credit);
            }
            return new LedgerResult(status, 0);
        }

        private LedgerStatus addAmount(long account, long amount) {
            BigInteger balance = getBalance(account).add(BigInteger.valueOf(amount));
            if (balance.signum() < 0) {
                return LedgerStatus.INSUFFICIENT_FUNDS;
            }
            if (balance.bitLength() >= Long.SIZE) {
                return LedgerStatus.OVERFLOW;
            }
            balances.put(account, balance);
            return LedgerStatus.OK;
        }

        private static long getNextNumber(List<Credit> credits, int sourceShard, long account) {
            return 1
                    + credits.stream()
                            .filter(credit -> credit.sourceShard() == sourceShard
                                    && LedgerShards.getShard(credit.account()) == LedgerShards.getShard(account))
                            .count();
        }
    }
}
