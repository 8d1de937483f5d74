package io.fencelog.server.net;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.transport.MessageChannel;
import io.fencelog.server.security.Caller;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A socket of the node, whose output is written once, at the end of the loop iteration. */
abstract class Connection implements MessageChannel.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    final NodeLoop loop;
    private @Nullable Channel socket;
    private @Nullable MessageChannel channel;
    private @Nullable SslHandler tls;
    private boolean flushScheduled;

    Connection(NodeLoop loop) {
        this.loop = loop;
    }

    /** Called once, before any event. {@code tls} is null only if the node uses no TLS. */
    void attach(Channel socket, @Nullable SslHandler tls, MessageChannel channel) {
        this.tls = tls;
        this.socket = socket;
        this.channel = channel;
    }

    final Channel getSocket() {
        return Objects.requireNonNull(socket);
    }

    final @Nullable SslHandler getTls() {
        return tls;
    }

    final MessageChannel getChannel() {
        return Objects.requireNonNull(channel);
    }

    final void write(Message message) {
        getChannel().send(message);
        scheduleFlush();
    }

    final void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.scheduleFlush(this);
        }
    }

    void flush() {
        flushScheduled = false;
        if (tryStartFlush()) {
            getChannel().flush();
        }
    }

    /** Returns false to keep the output, and then calls {@link #scheduleFlush} later. */
    boolean tryStartFlush() {
        return true;
    }

    final void close(String reason) {
        getChannel().close(reason);
    }

    /** Rejects the connection if it is beyond the port's limit. */
    final void checkLimit(ConnectionLimit limit) {
        String refusal = limit.admitChannel(getSocket());
        if (refusal != null) {
            getChannel().reject(ErrorCode.OVERLOADED, refusal);
        }
    }

    /** Returns the remote side, or rejects the connection and returns null if its certificate names no role. */
    final @Nullable Caller authenticateCaller() {
        try {
            return Caller.of(tls);
        } catch (IllegalArgumentException e) {
            getChannel().reject(ErrorCode.FORBIDDEN, String.valueOf(e.getMessage()));
            return null;
        }
    }

    @Override
    public final void onInternalError(Throwable cause) {
        if (cause instanceof Error) {
            loop.halt(cause);
        } else {
            LOG.warn("closing the connection with {}", getSocket().remoteAddress(), cause);
        }
    }
}
