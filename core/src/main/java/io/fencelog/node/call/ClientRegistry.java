package io.fencelog.node.call;

import io.fencelog.api.ErrorCode;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.node.health.HealthMonitor;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import java.util.LinkedHashSet;
import java.util.Set;

/** The connected clients of a node. It passes their calls on, and tells them of changes of the topology, the leaders and the node's readiness. */
public final class ClientRegistry {
    private final MetadataStore metadataStore;
    private final PeerAdmission admission;
    private final HealthMonitor health;
    private final LeaderDirectory directory;
    private final CallHandler callHandler;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();

    public ClientRegistry(
            MetadataStore metadataStore,
            PeerAdmission admission,
            HealthMonitor health,
            LeaderDirectory directory,
            CallHandler callHandler) {
        this.metadataStore = metadataStore;
        this.admission = admission;
        this.health = health;
        this.directory = directory;
        this.callHandler = callHandler;
    }

    public void onClientConnected(ClientConnection connection) {
        // The topology of a copy would lead the client to the original cluster.
        if (refuseIfCopy(connection, Message.CallReply.REJECTION_CALL_ID)) {
            return;
        }
        connections.add(connection);
        if (health.getHealth() != Health.NORMAL) {
            connection.send(new Message.Readiness(false));
        }
        connection.send(new Message.Topology(metadataStore.getMetadata()));
        connection.send(directory.getAll());
    }

    public void onClientMessage(ClientConnection connection, ClientMessage message) {
        if (message instanceof Message.Call call) {
            if (!refuseIfCopy(connection, call.callId())) {
                callHandler.onClientCall(connection, call);
            }
        } else if (message instanceof Message.Ping) {
            connection.send(message);
        }
    }

    public void onClientDisconnected(ClientConnection connection) {
        connections.remove(connection);
        callHandler.onClientDisconnected(connection);
    }

    public void broadcast(ClientMessage message) {
        for (ClientConnection client : connections) {
            client.send(message);
        }
    }

    private boolean refuseIfCopy(ClientConnection connection, long callId) {
        String problem = admission.getAddressProblem();
        if (problem != null) {
            connection.send(new Message.CallReply(callId, new Reply.Failure(ErrorCode.UNAVAILABLE, problem)));
        }
        return problem != null;
    }
}
