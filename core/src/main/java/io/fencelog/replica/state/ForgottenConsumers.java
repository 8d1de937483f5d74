package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A Bloom filter of the deleted consumers that {@link CheckpointChanges} has evicted, with one bound for all their changes. */
final class ForgottenConsumers {
    private static final int BIT_COUNT = 1 << 18;
    private static final int HASH_COUNT = 4;

    /** Grows on demand, so a shard that has evicted nothing pays nothing. */
    private final BitSet bits;

    private long lastChangeIndex;

    ForgottenConsumers() {
        this(new BitSet(), 0);
    }

    private ForgottenConsumers(BitSet bits, long lastChangeIndex) {
        this.bits = bits;
        this.lastChangeIndex = lastChangeIndex;
    }

    static ForgottenConsumers restore(DataInput input) throws IOException {
        byte[] bytes = new byte[input.readUnsignedShort()];
        input.readFully(bytes);
        return new ForgottenConsumers(BitSet.valueOf(bytes), input.readLong());
    }

    void addConsumer(String consumer, long changeIndex) {
        streamBitIndexes(consumer).forEach(bits::set);
        lastChangeIndex = Math.max(lastChangeIndex, changeIndex);
    }

    /** Returns an upper bound of the indexes of the evicted changes of {@code consumer}, or 0 if it certainly has none. */
    long findChangeBound(String consumer) {
        return streamBitIndexes(consumer).allMatch(bits::get) ? lastChangeIndex : 0;
    }

    StateMachine.Snapshot snapshot() {
        byte[] frozenBytes = bits.toByteArray();
        long frozenIndex = lastChangeIndex;
        return stream -> {
            DataOutput output = new DataOutputStream(stream);
            output.writeShort(frozenBytes.length);
            output.write(frozenBytes);
            output.writeLong(frozenIndex);
        };
    }

    private static IntStream streamBitIndexes(String consumer) {
        long hash = consumer.chars().asLongStream().reduce(0, Hashing::combine);
        return IntStream.range(0, HASH_COUNT)
                .map(round -> Math.floorMod(Hashing.mix(Hashing.combine(hash, round)), BIT_COUNT));
    }
}
