import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.protocol.NodeInfo;

/** Calls ClusterAdmin.moveNode, and prints "moved" or the failure. Arguments: SERVERS NODE_ID CLIENT_PORT. */
public class MoveNode {
    public static void main(String[] arguments) throws Exception {
        int clientPort = Integer.parseInt(arguments[2]);
        NodeInfo node = new NodeInfo(Integer.parseInt(arguments[1]), "127.0.0.1", clientPort, clientPort + 1, clientPort + 2, "", false);
        try (FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport()) {
            System.out.println(new ClusterAdmin(transport).moveNode(node)
                    .handle((version, failure) -> failure == null ? "moved" : failure.toString()).join());
        }
    }
}
