import io.fencelog.api.FencelogException;
import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Posts a transfer in a session. After one line of input, it waits for the credit and resolves the transfer. */
public final class ResolveAfterRestore {
    public static void main(String[] arguments) throws Exception {
        LedgerClient ledger = connectLedger(arguments[0]);
        LedgerOutcome.Posted transfer = (LedgerOutcome.Posted) ledger.transferAndCredit(
                Long.parseLong(arguments[1]), Long.parseLong(arguments[2]), Long.parseLong(arguments[3])).join();
        System.out.println("result " + transfer.requestId());
        System.in.read();
        if (Boolean.parseBoolean(arguments[4])) {
            ledger = connectLedger(arguments[0]);
        }
        printResult(ledger.postCredit(transfer));
        printResult(ledger.resolve(transfer.requestId()));
        System.exit(0);
    }

    private static LedgerClient connectLedger(String servers) {
        return new LedgerClient(FencelogClient.builder().servers(servers).clientId("engine").connect());
    }

    private static void printResult(CompletableFuture<?> call) {
        try {
            System.out.println("result OK " + call.join());
        } catch (CompletionException e) {
            System.out.println("result " + ((FencelogException) e.getCause()).getCode() + " " + e.getCause().getMessage());
        }
    }
}
