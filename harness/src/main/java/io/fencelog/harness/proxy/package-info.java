/**
 * A loopback proxy in front of every node's client and peer port, which applies faults to whole frames. Both sockets of
 * a connection share one event loop. Rules are published as an immutable list. With TLS, it decrypts and encrypts again, and cannot replay.
 */
@NullMarked
package io.fencelog.harness.proxy;

import org.jspecify.annotations.NullMarked;
