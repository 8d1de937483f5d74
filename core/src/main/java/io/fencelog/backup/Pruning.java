package io.fencelog.backup;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.file.DamagedFileException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What all prunes of a directory have given up so far. It is durable before any file is deleted, which tells a prune from a loss.
 *
 * <pre>
 * int64 firstNumber, int32 count, that many int64 boundaryNumbers,
 * then for each floor int64 shard, generation, lastIndex, endOffset and recordCount     (little-endian)
 * </pre>
 *
 * @param firstNumber the first backup that is kept
 * @param boundaryNumbers the earlier manifests that are kept because a generation ends or starts with them; they do not restore
 */
record Pruning(long firstNumber, Set<Long> boundaryNumbers, Map<ShardGeneration, Floor> floors) {
    static final Pruning NONE = new Pruning(1, Set.of(), Map.of());

    private static final int FLOOR_BYTES = 5 * Long.BYTES;

    /** The record files through {@code lastIndex} are pruned. They held {@code recordCount} records below {@code endOffset}. */
    record Floor(long lastIndex, long endOffset, long recordCount) {
        static final Floor NONE = new Floor(0, 0, 0);
    }

    boolean keepsManifest(long number) {
        return number >= firstNumber || boundaryNumbers.contains(number);
    }

    Floor getFloor(ShardGeneration key) {
        return floors.getOrDefault(key, Floor.NONE);
    }

    static Pruning decode(byte[] bytes) throws DamagedFileException {
        ByteBuffer input = LittleEndian.wrap(bytes);
        try {
            long firstNumber = input.getLong();
            Set<Long> boundaryNumbers = new TreeSet<>();
            for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
                boundaryNumbers.add(input.getLong());
            }
            Map<ShardGeneration, Floor> floors = new HashMap<>();
            while (input.hasRemaining()) {
                floors.put(
                        new ShardGeneration((int) input.getLong(), input.getLong()),
                        new Floor(input.getLong(), input.getLong(), input.getLong()));
            }
            return new Pruning(firstNumber, boundaryNumbers, floors);
        } catch (BufferUnderflowException e) {
            throw new DamagedFileException("the record of a prune ends early", e);
        }
    }

    byte[] encode() {
        byte[] bytes =
                new byte[(1 + boundaryNumbers.size()) * Long.BYTES + Integer.BYTES + floors.size() * FLOOR_BYTES];
        ByteBuffer output = LittleEndian.wrap(bytes).putLong(firstNumber).putInt(boundaryNumbers.size());
        new TreeSet<>(boundaryNumbers).forEach(output::putLong);
        floors.keySet().stream()
                .sorted(Comparator.comparingInt(ShardGeneration::shard).thenComparingLong(ShardGeneration::generation))
                .forEach(key -> {
                    Floor floor = getFloor(key);
                    List.of(
                                    (long) key.shard(),
                                    key.generation(),
                                    floor.lastIndex(),
                                    floor.endOffset(),
                                    floor.recordCount())
                            .forEach(output::putLong);
                });
        return bytes;
    }
}
