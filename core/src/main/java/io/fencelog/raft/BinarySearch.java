package io.fencelog.raft;

import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Binary search over ascending values that are not in an array of their own. */
public final class BinarySearch {
    private BinarySearch() {}

    /** Returns the first index below {@code count} that meets {@code condition}, or {@code count}. All later ones must meet it. */
    public static int findFirstIndex(int count, IntPredicate condition) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the last index below {@code count} whose value is at most {@code target}. That of index 0 must be. */
    public static int findFloorIndex(int count, IntToLongFunction values, long target) {
        return findFirstIndex(count - 1, index -> values.applyAsLong(index + 1) > target);
    }
}
