package io.fencelog.server.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Limit;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the connections of one port, so that all ports together leave enough file descriptors for storage. It belongs
 * to the thread that accepts them.
 */
public final class ConnectionLimit {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);
    /** Beyond this many connections that are still being told of their refusal, the next ones just close. */
    private static final int MAX_PENDING_REFUSALS = 16;

    static final int MIN_SILENCE_MILLIS = 250;
    private static final int FIXED_DESCRIPTORS = 320;
    private static final int DESCRIPTORS_PER_REPLICA = 6;

    private final int maxCount;
    private final String refusal;
    /** A connection may receive input and close on another thread. */
    private final Set<Channel> admittedChannels = ConcurrentHashMap.newKeySet();

    private final AtomicInteger refusedCount = new AtomicInteger();
    /** The connections that have sent no byte yet, oldest first. They give way to new ones. */
    private final NavigableMap<Long, SilentChannel> silentChannelsByNumber = new ConcurrentSkipListMap<>();

    private long acceptCount;

    private record SilentChannel(Channel channel, long acceptMillis) {}

    /** A listening port, with its share of the descriptors that are left for connections. */
    public enum Port {
        CLIENT(50),
        HTTP(32),
        PEER(15),
        PROBE(3);

        private final int descriptorPercent;

        Port(int descriptorPercent) {
            this.descriptorPercent = descriptorPercent;
        }
    }

    public ConnectionLimit(Port port, ClusterConfig config) {
        long descriptorLimit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        long replicaCount =
                (long) config.shards() * config.replicas() / config.nodes().size() + 1;
        long reservedCount = Math.max(descriptorLimit / 4, FIXED_DESCRIPTORS + DESCRIPTORS_PER_REPLICA * replicaCount);
        long share = Math.max(descriptorLimit / 4, descriptorLimit - reservedCount) * port.descriptorPercent / 100;
        int configuredCount = config.getLimit(Limit.MAX_CONNECTIONS);
        maxCount = (int) Math.min(share, configuredCount);
        refusal = "open connections reached "
                + (share < configuredCount
                        ? maxCount + ", this port's share of the file descriptor limit (ulimit -n) of "
                                + descriptorLimit
                        : "limits.maxConnections=" + maxCount);
        if (share < configuredCount) {
            LOG.info(
                    "the file descriptor limit of {} allows {} connections on the {} port",
                    descriptorLimit,
                    maxCount,
                    port);
        }
    }

    /** Counts an accepted channel, whose pipeline is complete, until it closes. Returns why to refuse it, or null. */
    public @Nullable String admitChannel(Channel channel) {
        long nowMillis = TimeSource.SYSTEM.getMonotonicMillis();
        if (admittedChannels.size() >= maxCount) {
            Map.Entry<Long, SilentChannel> oldest = silentChannelsByNumber.firstEntry();
            if (oldest != null && nowMillis - oldest.getValue().acceptMillis() >= MIN_SILENCE_MILLIS) {
                removeChannel(oldest.getKey(), oldest.getValue().channel());
                closeAtOnce(oldest.getValue().channel());
            }
        }
        if (admittedChannels.size() >= maxCount) {
            refusedCount.incrementAndGet();
            channel.closeFuture().addListener(closed -> refusedCount.decrementAndGet());
            if (refusedCount.get() > MAX_PENDING_REFUSALS) {
                closeAtOnce(channel);
            }
            return refusal;
        }
        admittedChannels.add(channel);
        long number = acceptCount++;
        silentChannelsByNumber.put(number, new SilentChannel(channel, nowMillis));
        channel.closeFuture().addListener(closed -> removeChannel(number, channel));
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                silentChannelsByNumber.remove(number);
                context.pipeline().remove(this);
                context.fireChannelRead(bytes);
            }
        });
        return null;
    }

    private void removeChannel(long number, Channel channel) {
        admittedChannels.remove(channel);
        silentChannelsByNumber.remove(number);
    }

    /** Bypasses TLS, whose closing handshake would hold the descriptor. */
    private static void closeAtOnce(Channel channel) {
        channel.eventLoop().execute(() -> {
            if (channel.isOpen()) {
                channel.pipeline().firstContext().close();
            }
        });
    }
}
