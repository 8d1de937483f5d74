import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.KeyedLedgerClient;
import java.nio.file.Path;

/**
 * Sends one keyed deposit as the client "engine.7", and prints its outcome or its failure.
 * Arguments: the servers, the directory of the certificates, and whether to use {@code withoutSession}.
 */
public class KeyedDepositOverTls {
    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[1]);
        try (FencelogClient client = FencelogClient.builder().servers(arguments[0])
                .tls(directory.resolve("ca.pem"), directory.resolve("engine.pem"), directory.resolve("engine.key"))
                .clientId("engine.7").connect()) {
            KeyedLedgerClient ledger = new KeyedLedgerClient(Boolean.parseBoolean(arguments[2]) ? client.withoutSession() : client);
            System.out.println(ledger.deposit("payment-1", 1001, 500)
                    .handle((outcome, failure) -> failure == null ? outcome.getClass().getSimpleName() : failure.getMessage()).join());
        }
    }
}
