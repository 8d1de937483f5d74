package io.fencelog.protocol;

/** The clocks of a node or client; the simulator replaces them. No safety property depends on either. */
public interface TimeSource {
    /** The clocks of the operating system. */
    TimeSource SYSTEM = new TimeSource() {
        private final long originNanos = System.nanoTime();

        @Override
        public long getMonotonicNanos() {
            return System.nanoTime() - originNanos;
        }

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public long getThreadCpuNanos() {
            return ThreadBeanHolder.THREADS.getCurrentThreadCpuTime();
        }
    };

    /** Returns a non-negative time that never decreases. */
    long getMonotonicNanos();

    long getWallMillis();

    /** Returns the processor time that the calling thread has used.  */
    default long getThreadCpuNanos() {
        return 0;
    }

    default long getMonotonicMillis() {
        return getMonotonicNanos() / 1_000_000;
    }
}
