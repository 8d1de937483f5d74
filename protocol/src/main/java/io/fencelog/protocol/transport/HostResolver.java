package io.fencelog.protocol.transport;

import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.TimeSource;
import io.netty.channel.Channel;
import io.netty.resolver.HostsFileEntriesProvider;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds the current address of a node, also when the name service hangs, fails or returns addresses at which nothing
 * answers, and when the JVM has cached an earlier answer. Thread-safe. See journal/name-resolution.md.
 */
public final class HostResolver {
    /** Uses the JVM's name service. */
    public static final HostResolver SYSTEM = new HostResolver(HostResolver::lookUpInJvm, TimeSource.SYSTEM);

    private static final int LOOKUP_TIMEOUT_MILLIS = 250;
    private static final int PROBE_TIMEOUT_MILLIS = 900;
    /** Above the default of {@code networkaddress.cache.ttl}. */
    private static final int JVM_CACHE_SECONDS = 32;

    private static final int MAX_VARIED_LETTERS = 5;
    private static final int MAX_HOSTS = 4096;
    private static final int MAX_THREADS = 1024;
    private static final Executor EXECUTOR = new ThreadPoolExecutor(
            0,
            MAX_THREADS,
            1,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("fencelog-lookup", true));

    private final NameService nameService;
    private final TimeSource time;
    private final Map<String, Lookup> lookupsByHost = new ConcurrentHashMap<>();
    private final Map<String, List<InetAddress>> lastAddressesByHost = new ConcurrentHashMap<>();

    /** A blocking lookup that returns at least one address. */
    @FunctionalInterface
    public interface NameService {
        List<InetAddress> lookUp(String name) throws IOException;
    }

    /** The lookup that all callers within one second share. */
    private record Lookup(long second, CompletableFuture<List<InetAddress>> addresses) {}

    public HostResolver(NameService nameService, TimeSource time) {
        this.nameService = nameService;
        this.time = time;
    }

    /** Returns the address to connect to. The future waits for a hung name service only if no address is known yet. */
    public CompletableFuture<InetSocketAddress> findAddress(String host, int port) {
        InetAddress literal = host.equals("localhost")
                ? InetAddress.getLoopbackAddress()
                : NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(new InetSocketAddress(literal, port));
        }
        return findCandidates(host)
                .thenCompose(addresses -> addresses.size() == 1
                        ? CompletableFuture.completedFuture(addresses.get(0))
                        : selectListeningAddress(addresses, port))
                .thenApply(address -> new InetSocketAddress(address, port));
    }

    /** Connects a registered channel. {@code failureHandler} runs on its event loop, with the cause. */
    public void connectChannel(Channel channel, String host, int port, Consumer<String> failureHandler) {
        findAddress(host, port)
                .whenCompleteAsync(
                        (address, failure) -> {
                            if (failure != null) {
                                failureHandler.accept("cannot resolve host=" + host);
                            } else if (channel.isOpen()) {
                                channel.connect(address).addListener(result -> {
                                    if (!result.isSuccess()) {
                                        failureHandler.accept(
                                                String.valueOf(result.cause().getMessage()));
                                    }
                                });
                            }
                        },
                        channel.eventLoop());
    }

    private CompletableFuture<List<InetAddress>> findCandidates(String host) {
        if (lookupsByHost.size() > MAX_HOSTS) {
            lookupsByHost.clear();
            lastAddressesByHost.clear();
        }
        long second = Math.floorDiv(time.getMonotonicMillis(), 1000);
        CompletableFuture<List<InetAddress>> current = lookupsByHost
                .compute(
                        host,
                        (key, last) -> last != null && last.second() >= second
                                ? last
                                : new Lookup(second, runBlocking(() -> lookUpAddresses(host, second))))
                .addresses();
        List<InetAddress> known = lastAddressesByHost.get(host);
        return known == null
                ? current
                : current.exceptionally(failure -> known)
                        .completeOnTimeout(known, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private List<InetAddress> lookUpAddresses(String host, long second) throws IOException {
        List<InetAddress> addresses;
        try {
            addresses = new ArrayList<>();
            for (InetAddress address : nameService.lookUp(varyLetterCase(host, second))) {
                addresses.add(withHostName(address, host));
            }
        } catch (UnknownHostException e) {
            // A name service other than DNS may be case-sensitive.
            addresses = nameService.lookUp(host);
        }
        lastAddressesByHost.put(host, addresses);
        return addresses;
    }

    /** Errors quote the name of an address, so it has the configured spelling. */
    private static InetAddress withHostName(InetAddress address, String host) throws UnknownHostException {
        return address instanceof Inet6Address scoped && scoped.getScopeId() != 0
                ? Inet6Address.getByAddress(host, address.getAddress(), scoped.getScopeId())
                : InetAddress.getByAddress(host, address.getAddress());
    }

    /**
     * The JVM caches answers by spelling, under a policy that belongs to the application, while DNS ignores letter case.
     * So a spelling recurs only after its cached answer has expired.
     */
    private static String varyLetterCase(String host, long second) {
        char[] name = host.toLowerCase(Locale.ROOT).toCharArray();
        int period = Math.floorMod(second, JVM_CACHE_SECONDS);
        for (int index = 0, bit = MAX_VARIED_LETTERS - 1; index < name.length && bit >= 0; index++) {
            if (Character.isLetter(name[index]) && ((period >> bit--) & 1) == 1) {
                name[index] = Character.toUpperCase(name[index]);
            }
        }
        return new String(name);
    }

    /** Returns the first address that accepts a connection, or any of them if none does. */
    private static CompletableFuture<InetAddress> selectListeningAddress(List<InetAddress> addresses, int port) {
        CompletableFuture<InetAddress> first = new CompletableFuture<>();
        Futures.collectResults(addresses.stream()
                        .map(address -> runBlocking(() -> {
                            try (Socket socket = new Socket(Proxy.NO_PROXY)) {
                                socket.connect(new InetSocketAddress(address, port), PROBE_TIMEOUT_MILLIS);
                                return first.complete(address);
                            }
                        }))
                        .toList())
                .whenComplete((results, failure) -> first.complete(addresses.get(0)));
        return first;
    }

    private static <T> CompletableFuture<T> runBlocking(Callable<T> task) {
        // Unlike supplyAsync, this reports a rejected task through the future.
        return CompletableFuture.completedFuture(task)
                .thenApplyAsync(
                        started -> {
                            try {
                                return started.call();
                            } catch (Exception e) {
                                throw new CompletionException(e);
                            }
                        },
                        EXECUTOR);
    }

    /** The JVM's own reader of {@code jdk.net.hosts.file} is case-sensitive, so it would return only cached answers. */
    private static List<InetAddress> lookUpInJvm(String name) throws IOException {
        String hostsFile = System.getProperty("jdk.net.hosts.file");
        List<InetAddress> listed = hostsFile == null
                ? null
                : HostsFileEntriesProvider.parser()
                        .parse(new File(hostsFile))
                        .ipv4Entries()
                        .get(name.toLowerCase(Locale.ROOT));
        return listed == null ? List.of(InetAddress.getAllByName(name)) : listed;
    }
}
