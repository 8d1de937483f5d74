package io.fencelog.server.config;

import io.fencelog.api.Limits;

/** The host and ports of one node. */
public record Endpoints(String host, int clientPort, int httpPort, int peerPort) {

    public Endpoints {
        Limits.checkHost(host);
        Limits.checkPort("clientPort", clientPort);
        Limits.checkPort("httpPort", httpPort);
        Limits.checkPort("peerPort", peerPort);
    }
}
