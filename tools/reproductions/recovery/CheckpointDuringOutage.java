import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import java.io.BufferedReader;
import java.io.InputStreamReader;

/** Calls setCheckpoint for each input line "CONSUMER OFFSET", and prints the line, the elapsed time and the result. Argument: SERVERS. */
public class CheckpointDuringOutage {
    public static void main(String[] arguments) throws Exception {
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport();
        System.out.println("result connected");
        new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> {
            long startNanos = System.nanoTime();
            String[] fields = line.split(" ");
            transport.setCheckpoint(fields[0], 0, Long.parseLong(fields[1])).whenComplete((shard, failure) -> System.out.println(
                    "result " + line + " after " + (System.nanoTime() - startNanos) / 1_000_000 + " ms: " + (failure == null ? "saved" : failure)));
        });
    }
}
