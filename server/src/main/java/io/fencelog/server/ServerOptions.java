package io.fencelog.server;

import io.fencelog.protocol.Reply;
import io.fencelog.storage.objects.StoreOpener;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What differs between a node that owns its process and an embedded one.
 *
 * @param heapBytes the memory budget from which buffers and caches are sized
 * @param processorCount the processors from which thread pools are sized
 * @param processNodeCount how many nodes of one machine this process runs
 * @param fatalErrorHandler called from any thread when the node can no longer be trusted; it must stop the node
 * @param replyFilter called on the event loop; a reply to a socket client that it does not accept is dropped
 * @param stores opens the configuration's archives
 */
public record ServerOptions(
        long heapBytes,
        int processorCount,
        int processNodeCount,
        Consumer<Throwable> fatalErrorHandler,
        Predicate<Reply> replyFilter,
        StoreOpener stores) {
    /** Returns the options of a node that may use every processor. */
    public ServerOptions(long heapBytes, Consumer<Throwable> fatalErrorHandler, Predicate<Reply> replyFilter) {
        this(
                heapBytes,
                Runtime.getRuntime().availableProcessors(),
                1,
                fatalErrorHandler,
                replyFilter,
                StoreOpener.DIRECTORIES);
    }
}
