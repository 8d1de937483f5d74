package io.fencelog.ledger;

import java.util.List;
import java.util.Locale;

/** Whether a committed ledger record moved money. Every status but {@link #OK} means that no balance changed. */
public enum LedgerStatus {
    OK(0),
    INSUFFICIENT_FUNDS(1),
    /** The credited balance would exceed {@link Long#MAX_VALUE}. A delivered credit is then held until it fits. */
    OVERFLOW(2),
    /** The payload is not a {@link LedgerOperation}, or a credit's source is not another shard of the cluster. */
    MALFORMED(3),
    /** The operation's key account belongs to another shard. */
    WRONG_SHARD(4),
    /** The credit with this pair number was posted before. */
    ALREADY_CREDITED(5),
    /** The cluster has not delivered the credit with this pair number. */
    CREDIT_OUT_OF_ORDER(6),
    /** A missing credit was not posted, because it may have arrived and the records that would show that are not retained. */
    DISPUTED(7),
    /** The debited account is frozen. */
    ACCOUNT_FROZEN(8),
    /** The account has no open hold with this key in this currency: it was never placed, or it has ended or expired. */
    HOLD_NOT_FOUND(9),
    /** A capture's amount exceeds that of its hold, which stays open. */
    EXCEEDS_HOLD(10);

    private static final List<LedgerStatus> ALL = List.of(values());

    private final byte code;

    LedgerStatus(int code) {
        this.code = (byte) code;
    }

    /** Returns the name in lower case, as HTTP and the command line show it. */
    public String getText() {
        return name().toLowerCase(Locale.ROOT);
    }

    byte getCode() {
        return code;
    }

    static LedgerStatus fromCode(long code) {
        for (LedgerStatus status : ALL) {
            if (status.code == code) {
                return status;
            }
        }
        throw new IllegalArgumentException("ledger status code=" + code + " is unknown");
    }
}
