package io.fencelog.protocol;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Loads the management classes on first use, so that a client never does. */
final class ThreadBeanHolder {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private ThreadBeanHolder() {}
}
