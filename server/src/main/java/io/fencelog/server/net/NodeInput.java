package io.fencelog.server.net;

import io.fencelog.node.call.ClientConnection;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.PeerMessage;

/** The network events that drive a node. */
public interface NodeInput {
    void onPeerMessage(int nodeId, PeerMessage message);

    void onPeerDisconnected(int nodeId);

    void onClientConnected(ClientConnection connection);

    void onClientMessage(ClientConnection connection, ClientMessage message);

    void onClientDisconnected(ClientConnection connection);
}
