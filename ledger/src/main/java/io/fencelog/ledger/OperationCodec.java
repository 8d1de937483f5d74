package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.ledger.LedgerOperation.AccountSettings;
import io.fencelog.ledger.LedgerOperation.Capture;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerOperation.Deposit;
import io.fencelog.ledger.LedgerOperation.Hold;
import io.fencelog.ledger.LedgerOperation.Payment;
import io.fencelog.ledger.LedgerOperation.Transfer;
import io.fencelog.ledger.LedgerOperation.VoidHold;
import io.fencelog.ledger.LedgerOperation.Withdrawal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts between a {@link LedgerOperation} and its {@link OperationLayout}. An operation that machine version 1 has keeps that
 * version's layout, so that readers of every release decode it, and a retry through a newer client has the same payload.
 */
final class OperationCodec {
    private OperationCodec() {}

    static byte[] encodeArrival(Credit credit) {
        return encodeCredit(OperationLayout.ARRIVAL, credit, Credit.BYTES).array();
    }

    static byte[] encode(LedgerOperation operation) {
        return encodeFields(operation).array();
    }

    static LedgerOperation decode(byte[] payload) {
        Limits.checkRange("payload length", payload.length, Deposit.BYTES, Limits.MAX_PAYLOAD_BYTES);
        Limits.checkRange("operation type", payload[0], OperationLayout.DEPOSIT, OperationLayout.VOID);
        Limits.checkRange(
                "payload length",
                payload.length,
                OperationLayout.getFieldsLength(payload, 0, payload.length),
                Limits.MAX_PAYLOAD_BYTES);
        LedgerOperation operation = decodeFields(payload);
        if (!OperationLayout.isWellFormed(payload, 0, payload.length)) {
            throw new IllegalArgumentException("a field of the payload contradicts " + operation);
        }
        return operation;
    }

    private static ByteBuffer encodeFields(LedgerOperation operation) {
        boolean isUnnamed = operation.currency() == null;
        if (operation instanceof Transfer transfer && isUnnamed) {
            return encodeHeader(OperationLayout.TRANSFER, transfer, transfer.amount(), Transfer.BYTES)
                    .putLong(transfer.creditAccount());
        }
        if (operation instanceof Capture capture) {
            return putHoldKey(
                    encodePayment(
                            OperationLayout.CAPTURE,
                            capture,
                            1 + capture.holdKey().length()),
                    capture.holdKey());
        }
        if (operation instanceof VoidHold voidHold) {
            return putHoldKey(
                    encodeCurrencyHeader(
                            OperationLayout.VOID,
                            voidHold,
                            voidHold.holdCreatedAtMillis(),
                            1 + voidHold.holdKey().length()),
                    voidHold.holdKey());
        }
        if (operation instanceof Hold hold) {
            return encodeCurrencyHeader(OperationLayout.HOLD, hold, hold.amount(), Long.BYTES)
                    .putLong(hold.timeoutMillis());
        }
        if (operation instanceof Payment payment) {
            return encodePayment(OperationLayout.LEGS_TRANSFER, payment, 0);
        }
        if (operation instanceof Credit credit) {
            return isUnnamed
                    ? encodeCredit(OperationLayout.CREDIT, credit, Credit.BYTES)
                    : encodeCredit(OperationLayout.LEG_CREDIT, credit, OperationLayout.LEG_CREDIT_BYTES)
                            .putLong(Currencies.encodeName(credit.currency()));
        }
        if (operation instanceof AccountSettings settings) {
            Long overdraftLimit = settings.overdraftLimit();
            Boolean frozen = settings.frozen();
            return encodeCurrencyHeader(
                            OperationLayout.ACCOUNT_SETTINGS,
                            settings,
                            overdraftLimit == null ? OperationLayout.UNCHANGED : overdraftLimit,
                            1)
                    .put(frozen == null ? OperationLayout.UNCHANGED : (byte) (frozen ? 1 : 0));
        }
        if (operation instanceof Withdrawal) {
            return encodeCurrencyHeader(OperationLayout.WITHDRAWAL, operation, operation.amount(), 0);
        }
        return isUnnamed
                ? encodeHeader(OperationLayout.DEPOSIT, operation, operation.amount(), Deposit.BYTES)
                : encodeCurrencyHeader(OperationLayout.CURRENCY_DEPOSIT, operation, operation.amount(), 0);
    }

    private static ByteBuffer putHoldKey(ByteBuffer output, String holdKey) {
        return output.put((byte) holdKey.length()).put(holdKey.getBytes(StandardCharsets.US_ASCII));
    }

    private static ByteBuffer encodePayment(byte type, Payment payment, int tailBytes) {
        List<Leg> legs = payment.legs();
        ByteBuffer output = encodeCurrencyHeader(
                        type, payment, payment.amount(), 1 + legs.size() * OperationLayout.LEG_BYTES + tailBytes)
                .put((byte) legs.size());
        legs.forEach(leg -> output.putLong(leg.creditAccount()).putLong(leg.amount()));
        return output;
    }

    private static ByteBuffer encodeCredit(byte type, Credit credit, int length) {
        return encodeHeader(type, credit, credit.amount(), length)
                .putLong(credit.pairNumber())
                .putInt(credit.sourceShard());
    }

    private static ByteBuffer encodeCurrencyHeader(byte type, LedgerOperation operation, long amount, int tailBytes) {
        return encodeHeader(type, operation, amount, OperationLayout.CURRENCY_HEADER_BYTES + tailBytes)
                .putLong(Currencies.encodeName(operation.currency()));
    }

    private static ByteBuffer encodeHeader(byte type, LedgerOperation operation, long amount, int length) {
        return OperationLayout.wrap(new byte[length])
                .put(type)
                .putLong(operation.getKeyAccount())
                .putLong(amount);
    }

    private static LedgerOperation decodeFields(byte[] payload) {
        long account = OperationLayout.getAccount(payload, 0);
        long amount = OperationLayout.getAmount(payload, 0);
        String currency = Currencies.decodeName(OperationLayout.getCurrency(payload, 0));
        return switch (payload[0]) {
            case OperationLayout.TRANSFER ->
                new Transfer(account, OperationLayout.getLegAccount(payload, 0, 0), amount);
            case OperationLayout.LEGS_TRANSFER ->
                LedgerOperation.createTransfer(account, decodeLegs(payload), currency);
            case OperationLayout.CREDIT, OperationLayout.LEG_CREDIT ->
                new Credit(
                        OperationLayout.getSourceShard(payload, 0),
                        OperationLayout.getPairNumber(payload, 0),
                        account,
                        amount,
                        currency);
            case OperationLayout.WITHDRAWAL -> new Withdrawal(account, amount, currency);
            case OperationLayout.ACCOUNT_SETTINGS -> {
                byte frozen = OperationLayout.getFrozen(payload, 0);
                yield new AccountSettings(
                        account,
                        amount == OperationLayout.UNCHANGED ? null : amount,
                        frozen == OperationLayout.UNCHANGED ? null : frozen == 1,
                        currency);
            }
            case OperationLayout.HOLD ->
                new Hold(account, amount, OperationLayout.getTimeoutMillis(payload, 0), currency);
            case OperationLayout.CAPTURE ->
                new Capture(account, OperationLayout.decodeHoldKey(payload, 0), decodeLegs(payload), currency);
            case OperationLayout.VOID ->
                new VoidHold(account, OperationLayout.decodeHoldKey(payload, 0), currency, amount);
            default -> new Deposit(account, amount, currency);
        };
    }

    private static List<Leg> decodeLegs(byte[] payload) {
        return IntStream.range(0, OperationLayout.getLegCount(payload, 0))
                .mapToObj(legIndex -> new Leg(
                        OperationLayout.getLegAccount(payload, 0, legIndex),
                        OperationLayout.getLegAmount(payload, 0, legIndex)))
                .toList();
    }
}
