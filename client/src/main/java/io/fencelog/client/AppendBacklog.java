package io.fencelog.client;

import java.util.List;

/**
 * The appends of a transport and all its clients, for monitoring.
 *
 * @param pendingCount the appends that were sent by the application and have no outcome yet
 * @param bufferedBytes the used part of {@link ClientBuilder#maxBufferedBytes}
 * @param refusedCount the records that were refused with {@code OVERLOADED} since the transport connected
 * @param overloadedShards the shards, in order, for which the transport admits only as many appends as they commit
 */
public record AppendBacklog(long pendingCount, long bufferedBytes, long refusedCount, List<Integer> overloadedShards) {}
