package io.fencelog.cli;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.client.CreditPendingException;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.ledger.client.PaymentKey;
import io.fencelog.ledger.client.PreparedPosting;
import io.fencelog.protocol.KeyScope;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that posts a ledger operation, and the posting itself. */
final class PostingOptions {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    ClientIdOption clientId = new ClientIdOption();

    @Mixin
    CurrencyOption currency = new CurrencyOption();

    @Option(names = "--memo", paramLabel = "TEXT", description = "Text that the log stores with the record.")
    String memoText = "";

    @Mixin
    Output output = new Output();

    /** Posts the operation that {@code factory} creates for {@code --currency}, waits for its credits, and returns the exit code. */
    int post(Function<@Nullable String, LedgerOperation> factory) throws IOException {
        UsageException.checkArguments(() -> factory.apply(currency.getName()));
        LedgerOperation operation = factory.apply(currency.getName());
        byte[] memo = memoText.getBytes(StandardCharsets.UTF_8);
        return clientId.runWriter(
                cluster,
                client -> {
                    PreparedPosting posting = new LedgerClient(client).prepare(operation, memo);
                    Output.printProgress("sending " + posting.id());
                    return awaitCreditAndPrint(
                            client,
                            new RecordFormat(client),
                            output,
                            posting.send().join());
                },
                (log, idempotencyKey, createdAtMillis) -> {
                    KeyedLedgerClient ledger = new KeyedLedgerClient(log).withCreatedAtMillis(createdAtMillis);
                    Output.printProgress("sending " + log.getRequestId(operation.getKey(), idempotencyKey));
                    KeyScope scope =
                            new PaymentKey(operation.getKeyAccount(), idempotencyKey).toScope(operation.getName());
                    return awaitCreditAndPrint(
                            log,
                            new RecordFormat(log).withScope(scope),
                            output,
                            ledger.post(idempotencyKey, operation, memo).join());
                });
    }

    private static int awaitCreditAndPrint(
            LogOperations log, RecordFormat format, Output output, LedgerOutcome outcome) {
        RequestId id = outcome.requestId();
        if (outcome instanceof LedgerOutcome.Posted posted) {
            try {
                if (posted.credit() != null) {
                    Futures.await(new KeyedLedgerClient(log).postCredit(posted));
                }
            } catch (CreditPendingException e) {
                return printCreditFailure(format, output, id, e);
            }
            return printCommitted(format, output, id, posted.offset(), LedgerStatus.OK);
        }
        if (outcome instanceof LedgerOutcome.Refused refused) {
            return printCommitted(format, output, id, refused.offset(), refused.reason());
        }
        if (outcome instanceof LedgerOutcome.DetailsTrimmed) {
            return printIncomplete(format, output, id, "detailsTrimmed", "its result has been trimmed");
        }
        if (outcome instanceof LedgerOutcome.Unknown unknown) {
            Output.printProgress(unknown.cause());
        }
        return format.printUncommitted(output, id, outcome instanceof LedgerOutcome.Never);
    }

    /** After a loss of history, the shard may no longer hold the transfer that it has acknowledged. */
    static int printCreditFailure(RecordFormat format, Output output, RequestId id, FencelogException failure) {
        if (failure.getCode() == ErrorCode.HISTORY_LOST) {
            Output.printProgress("HISTORY_LOST: " + failure.getMessage());
            return format.printUncommitted(output, id, false);
        }
        return printIncomplete(
                format,
                output,
                id,
                "creditPending",
                "its credit is pending: "
                        + Objects.requireNonNull(failure.getCause()).getMessage());
    }

    /** Never returns the exit code of a failure, after which a script would send the committed request again. */
    private static int printIncomplete(
            RecordFormat format, Output output, RequestId id, String flag, String explanation) {
        Map<String, Object> fields = RecordFormat.createOutcomeFields(id, "committed");
        fields.put(flag, true);
        format.printAnswer(output, fields, "committed " + id + ", so do not send it again: " + explanation);
        return ExitCodes.UNKNOWN;
    }

    private static int printCommitted(
            RecordFormat format, Output output, RequestId id, long offset, LedgerStatus status) {
        Map<String, Object> fields = RecordFormat.createOutcomeFields(id, "committed");
        fields.put("offset", offset);
        fields.put("result", status.getText());
        format.printAnswer(
                output, fields, status == LedgerStatus.OK ? "posted " + id : "refused " + id + ": " + status.getText());
        return ExitCodes.of(status == LedgerStatus.OK);
    }
}
