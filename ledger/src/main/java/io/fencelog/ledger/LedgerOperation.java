package io.fencelog.ledger;

import io.fencelog.api.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a ledger record; docs/ledger.md has the layouts. Constructors throw {@link IllegalArgumentException} for a field
 * out of range. Any bytes after the fields are a memo, which the log stores and the ledger ignores.
 */
public sealed interface LedgerOperation {
    /** Returns the account whose shard receives this operation. */
    long getKeyAccount();

    /** Returns the total amount, or 0 if the operation has none. */
    long amount();

    /** Returns 3 to 12 capital letters or digits, or null for the unnamed currency. */
    @Nullable
    String currency();

    /** Returns the payload without a memo. */
    default byte[] encode() {
        return OperationCodec.encode(this);
    }

    /** Returns the payload followed by {@code memo}. */
    default byte[] encode(byte[] memo) {
        byte[] fields = encode();
        Limits.checkRange("memo length", memo.length, 0, Limits.MAX_PAYLOAD_BYTES - fields.length);
        return ByteBuffer.allocate(fields.length + memo.length)
                .put(fields)
                .put(memo)
                .array();
    }

    /** Returns the type in lower case, as HTTP and the command line show it. */
    default String getName() {
        return getClass().getSimpleName().toLowerCase(Locale.ROOT);
    }

    /** Returns the record key. */
    default byte[] getKey() {
        return Accounts.getKey(getKeyAccount());
    }

    /** Reverses {@link #encode}, or throws {@link IllegalArgumentException} if the payload is malformed. */
    static LedgerOperation decode(byte[] payload) {
        return OperationCodec.decode(payload);
    }

    /** Returns the bytes after the fields of a payload that {@link #decode} accepts. */
    static byte[] decodeMemo(byte[] payload) {
        return Arrays.copyOfRange(payload, OperationLayout.getFieldsLength(payload, 0, payload.length), payload.length);
    }

    /** Returns a {@link Transfer} for one leg, and a {@link MultiLegTransfer} for more. */
    static Payment createTransfer(long debitAccount, List<Leg> legs, @Nullable String currency) {
        Limits.checkRange("legs length", legs.size(), 1, Leg.MAX_COUNT);
        return legs.size() == 1
                ? new Transfer(
                        debitAccount, legs.get(0).creditAccount(), legs.get(0).amount(), currency)
                : new MultiLegTransfer(debitAccount, legs, currency);
    }

    /** Debits one account by the sum of its legs. The payee of a leg gets a {@link Credit} if it is on another shard. */
    sealed interface Payment extends LedgerOperation {
        long debitAccount();

        List<Leg> legs();

        @Override
        default long getKeyAccount() {
            return debitAccount();
        }

        @Override
        default long amount() {
            return Leg.sumAmounts(legs());
        }

        /** Returns the credit that a leg has sent according to {@code result}, or null if it has sent none. */
        default @Nullable Credit findCredit(int sourceShard, LedgerResult result, int legIndex) {
            long pairNumber = result.isPosted() ? result.getPairNumber(legIndex) : 0;
            Leg leg = legs().get(legIndex);
            return pairNumber == 0
                    ? null
                    : new Credit(sourceShard, pairNumber, leg.creditAccount(), leg.amount(), currency());
        }

        /** Returns the results of {@link #findCredit} in the order of the legs. */
        default List<Credit> findCredits(int sourceShard, LedgerResult result) {
            return IntStream.range(0, legs().size())
                    .mapToObj(legIndex -> findCredit(sourceShard, result, legIndex))
                    .filter(Objects::nonNull)
                    .toList();
        }
    }

    /** Moves {@code amount} from the shard's external account to {@code account}. */
    record Deposit(long account, long amount, @Nullable String currency) implements LedgerOperation {
        /** The index of the memo in the payload, in the unnamed currency. */
        public static final int BYTES = 17;

        public Deposit {
            checkFields(account, amount, currency);
        }

        public Deposit(long account, long amount) {
            this(account, amount, null);
        }

        @Override
        public long getKeyAccount() {
            return account;
        }
    }

    /** Moves {@code amount} from {@code account} to the shard's external account. */
    record Withdrawal(long account, long amount, @Nullable String currency) implements LedgerOperation {
        public Withdrawal {
            checkFields(account, amount, currency);
        }

        @Override
        public long getKeyAccount() {
            return account;
        }
    }

    /** A payment with one leg. */
    record Transfer(
            long debitAccount,
            long creditAccount,
            long amount,
            @Nullable String currency) implements Payment {
        /** The index of the memo in the payload, in the unnamed currency. */
        public static final int BYTES = 25;

        public Transfer {
            Accounts.checkAccount("debitAccount", debitAccount);
            Accounts.checkAccount("creditAccount", creditAccount);
            checkFields(debitAccount, amount, currency);
        }

        public Transfer(long debitAccount, long creditAccount, long amount) {
            this(debitAccount, creditAccount, amount, null);
        }

        @Override
        public List<Leg> legs() {
            return List.of(new Leg(creditAccount, amount));
        }
    }

    /** A payment with 2 to {@link Leg#MAX_COUNT} legs, of which all are posted or none. */
    record MultiLegTransfer(
            long debitAccount, List<Leg> legs, @Nullable String currency) implements Payment {
        public MultiLegTransfer {
            Accounts.checkAccount("debitAccount", debitAccount);
            legs = Leg.copyValidLegs(legs, 2);
            Currencies.checkName(currency);
        }

        @Override
        public String getName() {
            return "transfer";
        }
    }

    /**
     * The second half of the leg that took {@code pairNumber} on {@code sourceShard}. The cluster delivers it; one that a
     * client appends moves no money. See also {@link CreditOrigin}.
     */
    record Credit(
            int sourceShard,
            long pairNumber,
            long account,
            long amount,
            @Nullable String currency) implements LedgerOperation {
        /** The index of the memo in the payload, in the unnamed currency. */
        public static final int BYTES = 29;

        /** The consumer whose checkpoint retains uncredited transfers in a shard of a release before 0.4.0. */
        public static final String RELAY_CONSUMER = "ledger-relay";

        public Credit {
            Limits.checkRange("sourceShard", sourceShard, 0, Integer.MAX_VALUE);
            Limits.checkRange("pairNumber", pairNumber, 1, Long.MAX_VALUE);
            checkFields(account, amount, currency);
        }

        public Credit(int sourceShard, long pairNumber, long account, long amount) {
            this(sourceShard, pairNumber, account, amount, null);
        }

        @Override
        public long getKeyAccount() {
            return account;
        }
    }

    /**
     * Changes those settings of {@code account} that are not null.
     *
     * @param overdraftLimit how far debits may take the balance in {@code currency} below 0
     * @param frozen whether debits are refused: in {@code currency}, or in every currency if that is null
     */
    record AccountSettings(
            long account,
            @Nullable Long overdraftLimit,
            @Nullable Boolean frozen,
            @Nullable String currency) implements LedgerOperation {
        public AccountSettings {
            Accounts.checkAccount("account", account);
            Currencies.checkName(currency);
            if (overdraftLimit != null) {
                Limits.checkRange("overdraftLimit", overdraftLimit, 0, Long.MAX_VALUE);
            } else if (frozen == null) {
                throw new IllegalArgumentException("expected overdraftLimit, frozen or both");
            }
        }

        @Override
        public long getKeyAccount() {
            return account;
        }

        @Override
        public long amount() {
            return 0;
        }

        @Override
        public String getName() {
            return "account_settings";
        }
    }

    /**
     * Reserves {@code amount} of what {@code account} has available. Its record needs an idempotency key, which names the hold.
     *
     * @param timeoutMillis the logged time after which the hold expires, at most {@link #MAX_TIMEOUT_MILLIS}
     */
    record Hold(
            long account,
            long amount,
            long timeoutMillis,
            @Nullable String currency) implements LedgerOperation {
        /** 3,650 days. */
        public static final long MAX_TIMEOUT_MILLIS = 315_360_000_000L;

        public Hold {
            checkFields(account, amount, currency);
            Limits.checkRange("timeoutMillis", timeoutMillis, 1, MAX_TIMEOUT_MILLIS);
        }

        @Override
        public long getKeyAccount() {
            return account;
        }
    }

    /** Pays {@code legs} from the hold in {@code currency} whose idempotency key is {@code holdKey}. It ends the hold, and releases the rest. */
    record Capture(
            long debitAccount,
            String holdKey,
            List<Leg> legs,
            @Nullable String currency) implements Payment {
        public Capture {
            checkHoldFields("debitAccount", debitAccount, holdKey, currency);
            legs = Leg.copyValidLegs(legs, 1);
        }
    }

    /**
     * Ends the hold whose idempotency key is {@code holdKey}, and releases its amount. If that hold has not arrived, it never commits.
     *
     * @param currency that of the hold, or null for any
     * @param holdCreatedAtMillis the {@code createdAtMillis} of the hold, or 0 if it has none
     */
    record VoidHold(long account, String holdKey, @Nullable String currency, long holdCreatedAtMillis)
            implements LedgerOperation {
        public VoidHold {
            checkHoldFields("account", account, holdKey, currency);
            Limits.checkKeyTime("holdCreatedAtMillis", holdCreatedAtMillis);
        }

        public VoidHold(long account, String holdKey, @Nullable String currency) {
            this(account, holdKey, currency, 0);
        }

        @Override
        public long getKeyAccount() {
            return account;
        }

        @Override
        public long amount() {
            return 0;
        }

        @Override
        public String getName() {
            return "void";
        }
    }

    private static void checkHoldFields(String accountField, long account, String holdKey, @Nullable String currency) {
        Accounts.checkAccount(accountField, account);
        Limits.checkIdempotencyKey("holdKey", holdKey);
        Currencies.checkName(currency);
    }

    private static void checkFields(long account, long amount, @Nullable String currency) {
        Accounts.checkAccount("account", account);
        Limits.checkRange("amount", amount, 1, Long.MAX_VALUE);
        Currencies.checkName(currency);
    }
}
