package io.fencelog.server.affinity;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A thread of this process, as Linux reports it.
 *
 * @param name the first 15 characters of the thread's name
 * @param waitNanos the total time for which the thread was runnable without a processor
 * @param runCount how often the thread got a processor
 */
record NativeThread(int id, String name, long waitNanos, long runCount) {
    static List<NativeThread> listThreads() throws IOException {
        List<NativeThread> threads = new ArrayList<>();
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path directory : directories) {
                try {
                    String[] statistics = Files.readString(directory.resolve("schedstat"))
                            .strip()
                            .split(" ", -1);
                    threads.add(new NativeThread(
                            Integer.parseInt(directory.getFileName().toString()),
                            Files.readString(directory.resolve("comm"), StandardCharsets.ISO_8859_1)
                                    .strip(),
                            Long.parseLong(statistics[1]),
                            Long.parseLong(statistics[2])));
                } catch (IOException e) {
                    // The thread ended after the directory was listed.
                }
            }
        }
        return threads;
    }
}
