package io.fencelog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.node.call.Archive;
import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.ObjectWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Seeks among the names of one shard, whose files have 700 entries and 5,000 records each. */
class ArchiveListingTest {
    private static final long FILE_ENTRIES = 700;
    private static final long FILE_RECORDS = 5000;
    private static final ClusterMetadata METADATA =
            Placement.createInitial("test", 1, 1, "log", List.of(new NodeInfo(1, "host", 1, 2, 3, "", false)));

    private final NameStore store = new NameStore();
    private Reply.ShardInfo info = describeShard(0, 0);
    private ArchiveIndex index = new ArchiveIndex(info);

    @Test
    void seeksListASmallShareOfTheNames() throws IOException {
        addFiles(0, 0, 100_000);
        listShard(0);
        store.visitedCount = 0;

        for (long fileIndex = 99_999; fileIndex > 1000; fileIndex -= 997) {
            assertThat(findInWindow(fileIndex, 0)).isEqualTo(createFile(0, fileIndex));
        }

        assertThat(store.visitedCount / 100).isLessThan(2000);
    }

    @Test
    void findsFilesThatFollowTheFirstListing() throws IOException {
        addFiles(0, 0, 2000);
        listShard(0);

        addFiles(0, 2000, 3000);

        assertThat(findInWindow(2999, 0)).isEqualTo(createFile(0, 2999));
    }

    @Test
    void prefersTheLatestGenerationThatTheReaderMayUse() throws IOException {
        addFiles(0, 0, 3000);
        addFiles(7, 2000, 4000);
        listShard(0);

        assertThat(findInWindow(1999, 7)).isEqualTo(createFile(0, 1999));
        assertThat(findInWindow(2000, 7)).isEqualTo(createFile(7, 2000));
        assertThat(findInWindow(2000, 6)).isEqualTo(createFile(0, 2000));
        ArchiveListing window = ArchiveListing.listWindow(store, createQuery(1999), 7, index);
        assertThat(window).isNotNull();
        assertThat(window.canAnswer(store, createQuery(2000), 7)).isFalse();
        assertThat(window.canAnswer(store, createQuery(1999), 6)).isFalse();
    }

    @Test
    void usesNoEarlierGenerationForRecordsThatWereTrimmedAfterTheListing() throws IOException {
        addFiles(0, 0, 3000);
        info = describeShard(7, 2000);
        listShard(0);

        addFiles(7, 2000, 3000);

        assertThat(findInWindow(2500, 7)).isNull();
    }

    @Test
    void leavesAMissingRecordToTheListingOfAllFiles() throws IOException {
        addFiles(0, 0, 3000);
        listShard(0);

        store.names.remove(createFile(0, 1500).toString());

        assertThat(findInWindow(1500, 0)).isNull();
    }

    @Test
    void oneListingAnswersAllOffsetsBeforeTheFirstFile() throws IOException {
        addFiles(0, 2000, 3000);

        assertThat(listShard(1500).canAnswer(store, createQuery(10), 0)).isTrue();
        assertThat(listShard(2500).canAnswer(store, createQuery(2400), 0)).isFalse();
    }

    private ArchiveListing listShard(long fileIndex) throws IOException {
        index = new ArchiveIndex(info);
        return ArchiveListing.listShard(store, createQuery(fileIndex), index);
    }

    private @Nullable BackupFile findInWindow(long fileIndex, long maxGeneration) throws IOException {
        Archive.Query query = createQuery(fileIndex);
        ArchiveListing listing = ArchiveListing.listWindow(store, query, maxGeneration, index);
        return listing == null ? null : listing.findFile(query.read().fromOffset(), maxGeneration);
    }

    private Archive.Query createQuery(long fileIndex) {
        Request.Read read = new Request.Read(fileIndex * FILE_RECORDS + 1, 1, 1, 0, info.generation());
        return new Archive.Query(METADATA, 0, info, read, info.generation());
    }

    private void addFiles(long generation, long fromFileIndex, long endFileIndex) {
        for (long fileIndex = fromFileIndex; fileIndex < endFileIndex; fileIndex++) {
            store.names.add(createFile(generation, fileIndex).toString());
        }
        info = describeShard(generation, endFileIndex);
    }

    private static Reply.ShardInfo describeShard(long generation, long fileCount) {
        long offset = fileCount * FILE_RECORDS;
        return new Reply.ShardInfo(offset, offset, new TreeMap<>(), fileCount * FILE_ENTRIES, generation);
    }

    private static BackupFile createFile(long generation, long fileIndex) {
        long firstIndex = fileIndex * FILE_ENTRIES + 1;
        long firstOffset = fileIndex * FILE_RECORDS;
        return new BackupFile(
                Kind.RECORDS,
                List.of(
                        0L,
                        generation,
                        firstIndex,
                        firstIndex + FILE_ENTRIES - 1,
                        firstOffset,
                        firstOffset + FILE_RECORDS,
                        0L),
                1,
                1);
    }

    /** Can only list. */
    private static final class NameStore implements ObjectStore {
        final NavigableSet<String> names = new TreeSet<>();
        long visitedCount;

        @Override
        public void visitNames(List<String> prefixes, Consumer<String> visitor) {
            for (String prefix : prefixes) {
                names.subSet(prefix, prefix + Character.MAX_VALUE).forEach(visitor.andThen(name -> visitedCount++));
            }
        }

        @Override
        public @Nullable Range readRange(String name, long position, int maxBytes) {
            throw new UnsupportedOperationException();
        }

        @Override
        public ObjectWriter startObject(String label) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteObjects(List<String> deletedNames) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean hasLocks() {
            return false;
        }

        @Override
        public Closeable acquireLock(Role role) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void prepareWrites(boolean isEmpty) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
