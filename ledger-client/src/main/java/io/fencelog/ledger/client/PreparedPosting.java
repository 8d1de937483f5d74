package io.fencelog.ledger.client;

import io.fencelog.api.RequestId;
import io.fencelog.client.PreparedAppend;
import java.util.concurrent.CompletableFuture;

/** An operation that has its request ID; the typed form of {@link PreparedAppend}. */
public final class PreparedPosting {
    private final PreparedAppend append;
    private final byte[] payload;

    PreparedPosting(PreparedAppend append, byte[] payload) {
        this.append = append;
        this.payload = payload;
    }

    public RequestId id() {
        return append.id();
    }

    public CompletableFuture<LedgerOutcome> send() {
        return append.send().thenApply(outcome -> LedgerRecords.toLedgerOutcome(outcome, payload));
    }

    public void cancel() {
        append.cancel();
    }
}
