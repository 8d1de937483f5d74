package io.fencelog.node.flow;

import io.fencelog.protocol.CallClass;

/**
 * The flow control of one class of calls.
 *
 * @param budgetBytes the cost of started calls at which further ones wait
 * @param queueWaitMillis the longest wait of a call that left the queue in the last one to two seconds
 */
public record FlowStatus(CallClass callClass, long budgetBytes, long queueWaitMillis) {}
