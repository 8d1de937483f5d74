package io.fencelog.storage.disk;

import com.sun.jna.Function;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * File attributes from the kernel. The JDK's creation time is the birth time, the modification time or 0, depending on its
 * version, and its file system type comes from a mount table, which a chroot lacks and stacked mounts make ambiguous.
 */
public final class LinuxFiles {
    private static final int ENOENT = 2;
    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;
    private static final int EWOULDBLOCK = 11;
    private static final int O_CLOEXEC = 0x80000;
    private static final int LOCK_EX = 2;
    private static final int LOCK_NB = 4;
    private static final int LOCK_UN = 8;
    private static final int AT_FDCWD = -100;
    private static final int STATX_BASIC_STATS = 0x7FF;
    private static final int STATX_BTIME = 0x800;

    /** The size of {@code struct statx}, which exceeds that of {@code struct statfs}. */
    private static final int RESULT_BYTES = 256;

    private static final int INODE_FIELD = 32;
    private static final int BIRTH_TIME_FIELD = 80;
    private static final int CHANGE_TIME_FIELD = 96;
    private static final int MODIFICATION_TIME_FIELD = 112;

    private LinuxFiles() {}

    /** Throws if JNA cannot load its native library, which every other method needs. */
    public static void loadLibrary() throws IOException {
        try {
            Native.setLastError(0);
        } catch (LinkageError e) {
            throw new IOException(
                    "cannot load the native library that JNA unpacks into a temporary directory; if that is read-only or mounted noexec, add -Djna.tmpdir=DIR to FENCELOG_JAVA_OPTS: "
                            + e,
                    e);
        }
    }

    /** Takes the exclusive flock(2) of {@code directory}, or returns null if another process has it. */
    static @Nullable Closeable tryLockDirectory(Path directory) throws IOException {
        loadLibrary();
        int descriptor = invokeCall("open", directory, directory.toString(), O_CLOEXEC);
        if (invokeFunction("flock", descriptor, LOCK_EX | LOCK_NB) == 0) {
            return () -> {
                // A child process shares the descriptor until its exec.
                invokeCall("flock", directory, descriptor, LOCK_UN);
                invokeCall("close", directory, descriptor);
            };
        }
        int errno = Native.getLastError();
        invokeCall("close", directory, descriptor);
        if (errno == EWOULDBLOCK) {
            return null;
        }
        throw createError("flock", directory, errno);
    }

    /** Returns {@code f_type} of statfs(2). */
    public static long readFileSystemType(Path path) throws IOException {
        try (Memory result = new Memory(RESULT_BYTES)) {
            invokeCall("statfs", path, path.toString(), result);
            return result.getNativeLong(0).longValue();
        }
    }

    public static InodeStatus readInodeStatus(Path path) throws IOException {
        try (Memory result = new Memory(RESULT_BYTES)) {
            invokeCall("statx", path, AT_FDCWD, path.toString(), 0, STATX_BASIC_STATS | STATX_BTIME, result);
            return new InodeStatus(
                    result.getLong(INODE_FIELD),
                    (result.getInt(0) & STATX_BTIME) == 0 ? 0 : decodeNanos(result, BIRTH_TIME_FIELD),
                    decodeNanos(result, MODIFICATION_TIME_FIELD),
                    decodeNanos(result, CHANGE_TIME_FIELD));
        }
    }

    /** Returns whether {@code error} is ENOSPC or EDQUOT. The JDK reports errno only as the localized text of strerror(3). */
    static boolean isOutOfSpace(IOException error) {
        String message = String.valueOf(error.getMessage());
        try {
            return message.endsWith(describeErrno(ENOSPC)) || message.endsWith(describeErrno(EDQUOT));
        } catch (LinkageError e) {
            // Only a backup runs without the native library, and it fails with the original error.
            return false;
        }
    }

    private static String describeErrno(int errno) {
        return Function.getFunction(Platform.C_LIBRARY_NAME, "strerror").invokeString(new Object[] {errno}, false);
    }

    private static long decodeNanos(Memory result, long field) {
        return TimeUnit.SECONDS.toNanos(result.getLong(field)) + result.getInt(field + Long.BYTES);
    }

    static int invokeCall(String name, Path path, Object... arguments) throws IOException {
        int result = invokeFunction(name, arguments);
        // A call that succeeds may set errno too.
        if (result < 0) {
            throw createError(name, path, Native.getLastError());
        }
        return result;
    }

    private static int invokeFunction(String name, Object... arguments) {
        return Function.getFunction(Platform.C_LIBRARY_NAME, name).invokeInt(arguments);
    }

    private static IOException createError(String name, Path path, int errno) {
        return errno == ENOENT
                ? new NoSuchFileException(path.toString())
                : new IOException(name + " failed for path=" + path + ": " + describeErrno(errno));
    }
}
