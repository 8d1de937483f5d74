package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Limits;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.keys.KeyTransfer;
import io.fencelog.storage.keys.PayloadHash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyIndexTest extends KeyStorageTestBase {

    KeyIndexTest() throws IOException {}

    @Test
    void mergesRunsAndStaysWithinItsMemoryBudget() throws IOException {
        for (int count = 0; count < 40_000; count += 500) {
            storeKeys(count, count + 500);
        }
        node.runMillis(30_000);

        assertThat(getIndex().getUsage().runCount()).isLessThan(16);
        assertThat(getIndex().getUsage().memoryBytes())
                .isBetween(node.options.keyMemoryBytes() / 2, node.options.keyMemoryBytes());
        assertKeys(node, 40_000);
        node.stop();
        assertThat(DirectoryInspector.inspectDirectory(node.disk)
                        .shards()
                        .get(0)
                        .keyCount())
                .isEqualTo(40_000);
        restart(40_000);
        assertKeys(node, 40_000);
    }

    @Test
    void flushKeepsTheLaterVerdictOfARepeatedKey() {
        getIndex().addKey(createId(0), KeyLookup.Settled.LOST);
        getIndex().addKey(createId(0), KeyLookup.Settled.FENCE);
        node.saveSnapshot(3);

        assertThat(((KeyLookup.Settled) lookUpKey(node, 0)).isFence()).isTrue();
    }

    @Test
    void sortsKeysThatDifferInOneBitOfAnyField() {
        List<KeyId> ids = IntStream.range(0, 44)
                .mapToObj(bit -> 1L << bit)
                .flatMap(value -> Stream.of(new KeyId(value, 0, 0), new KeyId(0, value, 0), new KeyId(0, 0, value)))
                .sorted(Comparator.reverseOrder())
                .toList();
        ids.forEach(id -> getIndex().addKey(id, KeyLookup.Settled.FENCE));
        node.saveSnapshot(3);
        assertThat(getIndex().getUsage().runCount()).isPositive();
        for (KeyId id : ids) {
            assertThat(node.<KeyLookup>awaitResult(callback -> getIndex().lookUpKey(id, callback)))
                    .isInstanceOf(KeyLookup.Settled.class);
        }
    }

    @Test
    void mergeKeepsTheLaterVerdictOfARepeatedKey() {
        for (int run = 0; run < 7; run++) {
            getIndex().addKey(createId(0), run == 6 ? KeyLookup.Settled.FENCE : KeyLookup.Settled.LOST);
            node.saveSnapshot(3);
        }
        node.runUntil(() -> getIndex().getUsage().runCount() == 1);

        assertThat(((KeyLookup.Settled) lookUpKey(node, 0)).isFence()).isTrue();
    }

    @Test
    void recoveryDropsTheKeysAfterTheSnapshot() throws IOException {
        storeKeys(0, 500);
        addKeys(500, 3000);
        node.stop();
        restart(500);

        assertKeys(node, 500);
    }

    @Test
    void crashAtAnyWriteOfAMergeLosesNoKey() throws IOException {
        storeKeys(0, 600);
        crashAtEachWrite(600, () -> assertKeys(node, 600));
    }

    @Test
    void noFlippedBitMakesAKeyAbsent() throws IOException {
        storeKeys(0, 300);
        node.stop();
        MemoryDisk original = node.disk;
        for (String name : node.listFiles("keys_")) {
            for (int position = 0; position < original.getFileBytes(name); position += 1021) {
                restartWithDamage(original, name, position, 300);
                assertThat(IntStream.range(0, 300).mapToObj(ordinal -> lookUpKey(node, ordinal)))
                        .doesNotContain(KeyLookup.Missing.ABSENT);
                node.runUntil(() -> !getIndex().getGaps().isEmpty());
            }
        }
    }

    @Test
    void abandonmentKeepsTheKeysOfIntactPages() throws IOException {
        storeKeys(0, 3000);
        node.runMillis(5000);
        node.stop();
        node.listFiles("keys_").forEach(name -> node.disk.flipBit(name, 0));
        restart(3001);
        node.runUntil(() -> getIndex().getUsage().runCount() == 0);

        assertThat(node.<Boolean>awaitResult(
                        callback -> getIndex().getTransfer().abandonGaps(3001, callback)))
                .isTrue();

        node.runMillis(1000);
        node.stop();
        restart(3001);
        assertThat(getIndex().getGaps()).isEmpty();
        assertThat(getIndex().hasAbandonedKeys()).isTrue();
        int damagedRunCount = node.listFiles("preserved_keys_").size();
        // A page holds fewer than 100 keys.
        assertThat(IntStream.range(0, 3000)
                        .filter(ordinal -> !(lookUpKey(node, ordinal) instanceof KeyLookup.Settled verdict
                                && verdict.offset() == createVerdict(ordinal).offset())))
                .hasSizeBetween(damagedRunCount, 100 * damagedRunCount);
    }

    @Test
    void importsOnlyItsGapAndRefusesDamagedChunks() throws IOException {
        storeKeys(0, 5000);
        StorageFixture receiver = StorageFixture.createWithEntries(3);
        KeyIndex index = receiver.getStore().getKeyIndex();
        index.addKey(createId(0), createVerdict(0));
        index.skipTo(3333);
        assertThat(lookUpKey(receiver, 4000)).isEqualTo(KeyLookup.Missing.UNKNOWN);

        KeyTransfer transfer = index.getTransfer();
        while (!index.getGaps().isEmpty()) {
            byte[] chunk = exportNextChunk(node, transfer);
            byte[] damaged = Arrays.copyOf(
                    chunk, node.random.nextBoolean() ? chunk.length : 1 + node.random.nextInt(chunk.length));
            damaged[node.random.nextInt(damaged.length)]++;
            assertThatThrownBy(() -> KeyChunk.decode(damaged)).isInstanceOf(DamagedFileException.class);
            assertThat(receiver.<Boolean>awaitResult(callback -> transfer.importChunk(chunk, callback)))
                    .isTrue();
            node.runMillis(50); // The donor merges meanwhile.
        }
        assertKeys(receiver, 3333);
    }

    @Test
    void droppedKeysAreExpiredEvenIfTheHorizonIsForgotten() throws IOException {
        storeKeys(0, 3000);
        long diskBytes = getIndex().getUsage().diskBytes();
        getIndex().setHorizonMillis(FIRST_MILLIS + 3000);
        node.runMillis(10_000);
        node.stop();
        restart(3000);

        assertThat(getIndex().getUsage().diskBytes()).isLessThan(diskBytes / 2);
        assertThat(lookUpKey(node, 1)).isEqualTo(KeyLookup.Missing.EXPIRED);
        assertThat(lookUpKey(node, 3)).isInstanceOf(KeyLookup.Settled.class);
    }

    @Test
    void storedExpiryEndsAKeyBeforeAnyMergeAndItsHorizonOutlastsLaterMerges() throws IOException {
        for (int ordinal = 0; ordinal < 3000; ordinal += 3) {
            getIndex()
                    .addKey(createId(ordinal), createVerdict(ordinal).withTimes(FIRST_MILLIS, FIRST_MILLIS + ordinal));
        }
        node.saveSnapshot(3);
        long diskBytes = getIndex().getUsage().diskBytes();
        getIndex().setHorizonMillis(FIRST_MILLIS + 3);
        assertThat(lookUpKey(node, 0)).isEqualTo(KeyLookup.Missing.ABSENT);
        assertThat(lookUpKey(node, 3))
                .usingRecursiveComparison()
                .isEqualTo(createVerdict(3).withTimes(FIRST_MILLIS, FIRST_MILLIS + 3));

        getIndex().setHorizonMillis(FIRST_MILLIS + 2990);
        node.runMillis(10_000);
        assertThat(getIndex().getUsage().diskBytes()).isLessThan(diskBytes / 2);
        node.stop();
        // As after a restore, the applied horizon is below that of the runs.
        restart(1000);
        List<String> expiredFiles = node.listFiles("keys_");
        for (int count = 3000; count < 13_000; count += 500) {
            storeKeys(count, count + 500);
        }
        node.runUntil(() -> node.listFiles("keys_").stream().noneMatch(expiredFiles::contains));

        assertThat(getIndex().getHorizonMillis()).isEqualTo(FIRST_MILLIS + 2990);
        assertThat(lookUpKey(node, 2997)).isInstanceOf(KeyLookup.Settled.class);
    }

    private void addKeys(int fromOrdinal, int endOrdinal) {
        IntStream.range(fromOrdinal, endOrdinal)
                .forEach(ordinal -> getIndex().addKey(createId(ordinal), createVerdict(ordinal)));
    }

    private void storeKeys(int fromOrdinal, int endOrdinal) {
        addKeys(fromOrdinal, endOrdinal);
        node.saveSnapshot(3);
    }

    /** Requires the verdicts of the first {@code count} keys, and that as many further keys are absent. */
    private static void assertKeys(StorageFixture fixture, int count) {
        for (int ordinal = 0; ordinal < count; ordinal++) {
            KeyLookup.Settled expected = createVerdict(ordinal);
            KeyLookup.Settled actual = (KeyLookup.Settled) lookUpKey(fixture, ordinal);
            assertThat(List.of(
                            actual.offset(),
                            ByteBuffer.wrap(actual.payloadHash()),
                            ByteBuffer.wrap(actual.result()),
                            lookUpKey(fixture, count + ordinal)))
                    .isEqualTo(List.of(
                            expected.offset(),
                            ByteBuffer.wrap(expected.payloadHash()),
                            ByteBuffer.wrap(expected.result()),
                            KeyLookup.Missing.ABSENT));
        }
    }

    private static KeyLookup lookUpKey(StorageFixture fixture, int ordinal) {
        CompletableFuture<KeyLookup> lookup = new CompletableFuture<>();
        fixture.getStore().getKeyIndex().lookUpKey(createId(ordinal), lookup::complete);
        fixture.runUntil(lookup::isDone);
        return lookup.join();
    }

    /** Every third key has no time. */
    private static KeyId createId(int ordinal) {
        return new KeyId(
                ordinal % 3 == 0 ? KeyTimes.NO_TIME : FIRST_MILLIS + ordinal, Hashing.mix(ordinal) >>> 8, ordinal);
    }

    private static KeyLookup.Settled createVerdict(int ordinal) {
        byte[] result = new byte[ordinal % 100 == 1 ? Limits.MAX_RESULT_BYTES : ordinal % 10];
        Arrays.fill(result, (byte) ordinal);
        return ordinal % 7 == 0
                ? KeyLookup.Settled.FENCE
                : new KeyLookup.Settled((long) ordinal << 20, createPayloadHash(ordinal), result);
    }

    private static byte[] createPayloadHash(int ordinal) {
        int[] lengths = {PayloadHash.CHECKSUM_BYTES, PayloadHash.DIGEST_BYTES, PayloadHash.SPELLED_DIGEST_BYTES};
        byte[] hash = new byte[lengths[ordinal % lengths.length]];
        new SplittableRandom(ordinal).nextBytes(hash);
        return hash;
    }
}
