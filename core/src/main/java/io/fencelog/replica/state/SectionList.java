package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The sections of a {@link ShardState}, of which its snapshot and its hash have those that exist in its format. */
final class SectionList {
    private final Versions versions;
    private final List<StateSection> sections;
    private final List<StateSection> hashedSections;

    /**
     * @param sections in the order of a snapshot, which starts with {@code versions}
     * @param hashedFirst the sections that precede the others in the hash
     */
    SectionList(Versions versions, List<StateSection> sections, List<StateSection> hashedFirst) {
        this.versions = versions;
        this.sections = sections;
        hashedSections = Stream.concat(hashedFirst.stream(), sections.stream())
                .distinct()
                .toList();
    }

    CommandTable createCommandTable() {
        return new CommandTable(sections);
    }

    StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.concat(sections.stream()
                .filter(this::existsInFormat)
                .map(StateSection::snapshot)
                .toArray(StateMachine.Snapshot[]::new));
    }

    void restore(DataInputStream input) throws IOException {
        for (StateSection section : sections) {
            // The first section restores the format version.
            if (existsInFormat(section)) {
                section.restore(input);
            }
        }
    }

    long computeHash() {
        long hash = 0;
        for (StateSection section : hashedSections) {
            if (existsInFormat(section)) {
                hash = section.extendHash(hash);
            }
        }
        return hash;
    }

    void onVersionsRaised(int previousFormatVersion, int previousMachineVersion) {
        sections.forEach(section -> section.onVersionsRaised(previousFormatVersion, previousMachineVersion));
    }

    private boolean existsInFormat(StateSection section) {
        return section.existsIn(versions.getFormatVersion());
    }
}
