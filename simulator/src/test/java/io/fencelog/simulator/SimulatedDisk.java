package io.fencelog.simulator;

import io.fencelog.api.internal.MachineFailures;
import io.fencelog.storage.disk.MemoryDisk;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One node's volume: its files, its speed, and the failures that are armed on it. */
final class SimulatedDisk {
    private static final int DISARMED = -1;

    private final Coverage coverage;
    private final MemoryDisk.RemovalInterceptor removalInterceptor;
    private MemoryDisk files;
    private boolean isSurveyed;
    private int replacementCount;
    private String lastWalName = "";

    private long extraDelayMicros;
    private long bytesPerSecond = Long.MAX_VALUE;
    private long queueEndMicros;
    private int operationsBeforeCrash = DISARMED;
    private Predicate<String> crashNameFilter = name -> true;
    private boolean syncFailureArmed;
    private @Nullable RareState triggeredFailure;

    /** Unwinds a storage task at the operation where the process crashes. */
    private static final class CrashError extends Error implements MachineFailures.NodeFailure {
        private static final long serialVersionUID = 1;
    }

    SimulatedDisk(Coverage coverage, MemoryDisk.RemovalInterceptor removalInterceptor) {
        this.removalInterceptor = removalInterceptor;
        this.coverage = coverage;
        replaceFiles(new MemoryDisk());
    }

    MemoryDisk getFiles() {
        return files;
    }

    void replaceFiles(MemoryDisk replacement) {
        replacementCount++;
        files = replacement;
        files.setHook(this::beforeOperation);
        files.setRemovalInterceptor(removalInterceptor);
    }

    /** While {@code isSurveyed}, any change to a file is a violation. */
    void setSurveyed(boolean isSurveyed) {
        this.isSurveyed = isSurveyed;
    }

    int getReplacementCount() {
        return replacementCount;
    }

    /** Makes the latest WAL write and the {@code earlierBytes} before it unreadable, if its file still exists. */
    ActiveFault failReadsOfWalTail(int earlierBytes) {
        if (!files.listFiles().contains(lastWalName)) {
            return ActiveFault.NONE;
        }
        int position = files.getLastWritePosition(lastWalName);
        return files.failReads(lastWalName, position - earlierBytes, position + 1, false)::run;
    }

    long getExtraDelayMicros() {
        return extraDelayMicros;
    }

    ActiveFault addDelay(long delayMillis) {
        extraDelayMicros += delayMillis * EventQueue.MICROS_PER_MILLI;
        return () -> extraDelayMicros -= delayMillis * EventQueue.MICROS_PER_MILLI;
    }

    /** Passes the writes of all threads through one queue of that speed. */
    ActiveFault limitBandwidth(long limitBytesPerSecond) {
        bytesPerSecond = limitBytesPerSecond;
        return () -> {
            bytesPerSecond = Long.MAX_VALUE;
            queueEndMicros = 0;
        };
    }

    /** Queues one write of {@code writeBytes} after the other, as another program on a disk of limited bandwidth would. */
    ActiveFault addForeignWriter(EventQueue events, long writeBytes) {
        AtomicBoolean isWriting = new AtomicBoolean(true);
        events.repeatWhile(
                isWriting::get,
                () -> 1 + queueTransfer(events.getNowMicros(), writeBytes) / EventQueue.MICROS_PER_MILLI,
                () -> {});
        return () -> isWriting.set(false);
    }

    /** Returns the microseconds until {@code bytes} are on the device. */
    long queueTransfer(long nowMicros, long bytes) {
        queueEndMicros = Math.max(queueEndMicros, nowMicros) + 1_000_000 * bytes / bytesPerSecond;
        return queueEndMicros - nowMicros;
    }

    ActiveFault limitFreeBytes(long freeBytes) {
        files.setCapacityBytes(files.getUsedBytes() + freeBytes);
        return () -> files.setCapacityBytes(Long.MAX_VALUE);
    }

    /** Makes the process die after {@code operationCount} more modifications of files that match {@code nameFilter}. */
    void armCrash(int operationCount, Predicate<String> nameFilter) {
        crashNameFilter = nameFilter;
        operationsBeforeCrash = operationCount;
    }

    void armSyncFailure() {
        syncFailureArmed = true;
    }

    void disarmFailures() {
        operationsBeforeCrash = DISARMED;
        syncFailureArmed = false;
        triggeredFailure = null;
    }

    /** Returns the armed failure that the current task has run into, or null. */
    @Nullable
    RareState getTriggeredFailure() {
        return triggeredFailure;
    }

    private void countWalOperation(MemoryDisk.Operation operation) {
        if (operation == MemoryDisk.Operation.RENAME) {
            coverage.count(RareState.WAL_FILE_REUSED);
        }
    }

    private void beforeOperation(MemoryDisk.Operation operation, String name) throws IOException {
        if (name.startsWith("wal")) {
            countWalOperation(operation);
        }
        if (operation == MemoryDisk.Operation.READ) {
            return;
        }
        Trace.LOG.trace("disk {} {}", operation, name);
        if (isSurveyed && operation != MemoryDisk.Operation.SYNC && operation != MemoryDisk.Operation.SYNC_DIRECTORY) {
            throw new Violation("survey-writes-nothing", "operation=" + operation + " on file=" + name);
        }
        if (operation == MemoryDisk.Operation.WRITE && name.startsWith("wal")) {
            lastWalName = name;
        }
        boolean counted = operationsBeforeCrash != DISARMED && crashNameFilter.test(name);
        if (triggeredFailure == RareState.CRASH_INSIDE_STORAGE_TASK || (counted && operationsBeforeCrash == 0)) {
            triggeredFailure = RareState.CRASH_INSIDE_STORAGE_TASK;
            throw new CrashError();
        }
        if (counted) {
            operationsBeforeCrash--;
        }
        if (syncFailureArmed && operation == MemoryDisk.Operation.SYNC) {
            syncFailureArmed = false;
            triggeredFailure = RareState.FAILED_FSYNC;
            throw new IOException("injected fsync failure of file=" + name);
        }
    }
}
