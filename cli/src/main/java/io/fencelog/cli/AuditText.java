package io.fencelog.cli;

import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.MissingLeg;
import io.fencelog.ledger.client.OrphanedCredit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The output of {@code ledger audit} without {@code --json}. */
final class AuditText {
    private AuditText() {}

    static String formatReport(AuditReport report) {
        List<String> lines = new ArrayList<>();
        lines.add("accounts=%d deposited=%d balances=%d uncredited=%d in %d transfers"
                .formatted(
                        report.accountCount(),
                        report.depositedAmount(),
                        report.balanceSum(),
                        report.uncreditedAmount(),
                        report.uncreditedCount()));
        for (AuditReport.Currency totals : report.currencies()) {
            lines.add("currency=%s accounts=%d deposited=%d balances=%d uncredited=%d"
                    .formatted(
                            totals.currency(),
                            totals.accountCount(),
                            totals.depositedAmount(),
                            totals.balanceSum(),
                            totals.uncreditedAmount()));
        }
        if (report.violations().isEmpty()) {
            lines.add("The ledger balances.");
        } else {
            lines.addAll(report.violations());
            report.orphanedCredits().forEach(credit -> lines.add(formatOrphan(credit)));
            report.missingLegs().forEach(leg -> lines.add(formatMissingLeg(leg)));
        }
        return String.join("\n", lines);
    }

    private static String formatOrphan(OrphanedCredit credit) {
        return "orphaned requestId=%s debitAccount=%d creditAccount=%d amount=%d transferOffset=%d transferRequestId=%s"
                        .formatted(
                                credit.requestId(),
                                credit.debitAccount(),
                                credit.creditAccount(),
                                credit.amount(),
                                credit.transferOffset(),
                                Objects.toString(credit.transferRequestId(), "unknown"))
                + formatCurrency(credit.currency())
                + (credit.legCount() > 1 ? " legIndex=" + credit.legIndex() : "")
                + formatKey("idempotencyKey", credit.idempotencyKey())
                + formatKey("holdKey", credit.holdKey());
    }

    private static String formatMissingLeg(MissingLeg leg) {
        return "missing leg debitAccount=%d legIndex=%d disputed=%b repairKey=%s"
                        .formatted(leg.debitAccount(), leg.legIndex(), leg.disputed(), leg.repairKey())
                + formatCurrency(leg.currency())
                + formatKey("idempotencyKey", leg.idempotencyKey());
    }

    private static String formatCurrency(@Nullable String currency) {
        return currency == null ? "" : " currency=" + currency;
    }

    private static String formatKey(String name, @Nullable String key) {
        return key == null ? "" : " " + name + "=" + RecordFormat.formatKey(key);
    }
}
