package io.fencelog.cli;

import io.fencelog.node.generation.GenerationPlanner;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * The generations that this user's commands have started, as one empty file each. A restore of the data directories leaves them
 * in place, so a clock that is set back repeats none.
 */
record UsedGenerations(Path directory) {
    static UsedGenerations ofCurrentUser() {
        String stateHome = System.getenv("XDG_STATE_HOME");
        Path stateDirectory = stateHome == null || stateHome.isEmpty()
                ? Path.of(System.getProperty("user.home"), ".local", "state")
                : Path.of(stateHome);
        return new UsedGenerations(stateDirectory.resolve("fencelog/generations"));
    }

    /** Returns {@code plan} with the first unused generation. A read-only home directory must not prevent a recovery. */
    GenerationPlanner.Plan reserveGeneration(GenerationPlanner.Plan plan) {
        long generation = plan.generation();
        try {
            Files.createDirectories(directory);
            while (!tryCreateFile(generation)) {
                generation++;
            }
        } catch (IOException e) {
            Output.printProgress("cannot record generation=" + generation + " in " + directory + ": " + e);
        }
        return new GenerationPlanner.Plan(
                generation,
                plan.waitMillis() + TimeUnit.SECONDS.toMillis(generation - plan.generation()),
                plan.wholeCopy(),
                plan.chosen(),
                plan.keptIndexByShard(),
                plan.rejected());
    }

    private boolean tryCreateFile(long generation) throws IOException {
        try {
            Files.createFile(directory.resolve(Long.toString(generation)));
            return true;
        } catch (FileAlreadyExistsException e) {
            return false;
        }
    }
}
