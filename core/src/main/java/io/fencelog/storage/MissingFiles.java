package io.fencelog.storage;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.keys.KeyRun;
import io.fencelog.storage.segment.Extent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the files of one replica with its {@link RequiredData}. */
final class MissingFiles {
    private MissingFiles() {}

    /** Describes the required records below {@code endOffset} that the ordered {@code ranges} lack. */
    static List<String> describeMissingRecords(int shard, List<Extent> ranges, long endOffset, RequiredData required) {
        List<String> descriptions = new ArrayList<>();
        long offset = required.findRequiredOffset(0);
        for (Extent range : Stream.concat(ranges.stream(), Stream.of(new Extent(0, 0, endOffset, endOffset)))
                .toList()) {
            long gapEndOffset = Math.min(range.firstOffset(), endOffset);
            if (offset < gapEndOffset) {
                descriptions.add("shard=%d has no segment with the retained offsets %d through %d"
                        .formatted(shard, offset, gapEndOffset - 1));
            }
            offset = required.findRequiredOffset(Math.max(offset, range.endOffset()));
        }
        return descriptions;
    }

    /** Describes the first of the {@code keyCount} keys that no run of {@code stored} covers. */
    static Optional<String> describeMissingKeys(StoredShard stored, long keyCount) {
        List<FileName> runs = stored.files().stream()
                .filter(name -> name.kind() == FileName.Kind.KEYS && KeyRun.getEndOrdinal(name) <= keyCount)
                .sorted(Comparator.comparingLong(KeyRun::getFromOrdinal))
                .toList();
        long ordinal = 0;
        for (FileName name : runs) {
            if (KeyRun.getFromOrdinal(name) <= ordinal) {
                ordinal = Math.max(ordinal, KeyRun.getEndOrdinal(name));
            }
        }
        return ordinal == keyCount
                ? Optional.empty()
                : Optional.of("shard=%d has no run with the key at ordinal=%d of keyCount=%d"
                        .formatted(stored.shard(), ordinal, keyCount));
    }
}
