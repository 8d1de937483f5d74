package io.fencelog.storage.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** The tags of the runs in a new {@link DiskFilter}. Each run has its own while there are enough; otherwise small neighbors share one. */
final class FilterTags {
    /** For each tag of the previous filter, its new one, or {@link FilterPage#NO_TAG} if no copied run has it. */
    final int[] newTags = new int[FilterPage.TAG_COUNT];

    /** The entries of each new tag. */
    final List<Long> keyCounts = new ArrayList<>();

    private final Map<KeyRun, Integer> tagsByRun = new HashMap<>();

    /** The sum over all keys of the runs with their tag. */
    private long candidateCount;

    /** The runs of one new tag. */
    private static final class Group {
        final List<KeyRun> runs = new ArrayList<>();
        int previousMask;
        long keyCount;

        void addGroup(Group other) {
            runs.addAll(other.runs);
            previousMask |= other.previousMask;
            keyCount += other.keyCount;
        }
    }

    /**
     * @param previousMasks the tags under which a run's keys are copied from the previous filter, or 0 for a run that is read
     * @param previousCounts the {@link #keyCounts} of that filter
     */
    FilterTags(List<KeyRun> runs, ToIntFunction<KeyRun> previousMasks, List<Long> previousCounts) {
        List<Group> groups = new ArrayList<>();
        for (KeyRun run : runs) {
            if (run.footer.untimedCount() > 0) {
                addRun(groups, run, previousMasks.applyAsInt(run));
            }
        }
        for (Group group : groups) {
            for (int tag = 0; tag < previousCounts.size(); tag++) {
                group.keyCount += ((group.previousMask >>> tag) & 1) * previousCounts.get(tag);
            }
        }
        while (groups.size() > FilterPage.TAG_COUNT) {
            joinSmallestNeighbors(groups);
        }
        Arrays.fill(newTags, FilterPage.NO_TAG);
        for (Group group : groups) {
            int newTag = keyCounts.size();
            keyCounts.add(group.keyCount);
            candidateCount += group.keyCount * group.runs.size();
            group.runs.forEach(run -> tagsByRun.put(run, newTag));
            Arrays.setAll(newTags, tag -> ((group.previousMask >>> tag) & 1) == 0 ? newTags[tag] : newTag);
        }
    }

    /** Returns {@link FilterPage#NO_TAG} for a run whose keys all have a time. */
    int getTag(KeyRun run) {
        return tagsByRun.getOrDefault(run, FilterPage.NO_TAG);
    }

    /** Returns the mean number of runs that the tag of a key names. */
    double computeRunsPerKey() {
        return (double) candidateCount / Math.max(1, countKeys());
    }

    long countKeys() {
        return keyCounts.stream().mapToLong(Long::longValue).sum();
    }

    /** An entry does not tell to which of its tag's runs it belongs, so those keep one tag. */
    private static void addRun(List<Group> groups, KeyRun run, int previousMask) {
        Group added = new Group();
        added.runs.add(run);
        added.previousMask = previousMask;
        added.keyCount = previousMask == 0 ? run.footer.untimedCount() : 0;
        List<Group> overlapping = groups.stream()
                .filter(group -> (group.previousMask & previousMask) != 0)
                .toList();
        overlapping.forEach(added::addGroup);
        groups.removeAll(overlapping);
        groups.add(added);
    }

    private static void joinSmallestNeighbors(List<Group> groups) {
        int first = 0;
        for (int index = 1; index + 1 < groups.size(); index++) {
            first = countPairKeys(groups, index) < countPairKeys(groups, first) ? index : first;
        }
        groups.get(first).addGroup(groups.remove(first + 1));
    }

    private static long countPairKeys(List<Group> groups, int index) {
        return groups.get(index).keyCount + groups.get(index + 1).keyCount;
    }
}
