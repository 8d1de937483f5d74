package io.fencelog.backup;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.node.call.Archive;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.Request;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds trimmed records by the names of the files alone, in bounded memory. It reads no manifest: a trimmed record is committed,
 * and the caller asks the shard which generations it has kept. Its methods block. Different shards may be read concurrently.
 */
final class ArchiveReader {
    private static final int MAX_LISTINGS = 64;
    private static final int MAX_INDEXES = 96;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** The cluster's own archive, and then those of the clusters from which it was restored. */
    private final List<ObjectStore> stores;

    private final ArchiveBlocks blocks;
    private final Map<ObjectStore, BackupInstance> instances = new ConcurrentHashMap<>();

    /** The most recently used is first. */
    private final Deque<ArchiveListing> listings = new ArrayDeque<>();

    /** The least recently used is first. */
    private final Map<IndexKey, ArchiveIndex> indexes = new LinkedHashMap<>(16, 0.75f, true);

    private record IndexKey(ObjectStore store, int shard) {}

    ArchiveReader(List<ObjectStore> stores, long cacheBytes) {
        this.stores = stores;
        blocks = new ArchiveBlocks(cacheBytes);
    }

    /** Reads the name from the store. Throws unless that is the archive of this cluster. */
    String readCheckpointName(ClusterMetadata metadata) throws IOException {
        ObjectStore store = stores.get(0);
        BackupInstance instance = BackupInstance.read(store);
        instance.checkCluster(store, ClusterIdentity.of(metadata).instanceId());
        instances.put(store, instance);
        return instance.getConsumerName();
    }

    Archive.Page readPage(Archive.Query query) throws IOException {
        long nextOffset = Long.MAX_VALUE;
        for (ObjectStore store : stores) {
            Archive.Page page = readPage(store, query);
            if (!page.entries().isEmpty()) {
                return page;
            }
            nextOffset = Math.min(nextOffset, page.nextOffset());
        }
        return new Archive.Page(0, List.of(), nextOffset);
    }

    private Archive.Page readPage(ObjectStore store, Archive.Query query) throws IOException {
        BackupInstance instance = findInstance(store);
        if (instance == null) {
            return new Archive.Page(0, List.of(), Long.MAX_VALUE);
        }
        long maxGeneration = Math.min(query.maxGeneration(), findMaxGeneration(store, instance, query.metadata()));
        long offset = query.read().fromOffset();
        // A merge or a prune may delete a listed file. Each attempt lists again, and a merged file is not merged again.
        for (BackupFile deletedFile = null; ; ) {
            ArchiveListing listing = getListing(store, query, maxGeneration);
            BackupFile file = listing.findFile(offset, maxGeneration);
            if (file == null) {
                return new Archive.Page(0, List.of(), listing.findNextOffset(offset));
            }
            List<AppliedEntry> entries = readEntries(store, instance, file, offset);
            if (entries != null) {
                return createPage(file.getGeneration(), entries, query.read());
            }
            forgetListing(listing);
            if (file.equals(deletedFile)) {
                throw new IOException("archive=%s lists file=%s, but cannot read it".formatted(store, file));
            }
            deletedFile = file;
        }
    }

    /** The cluster's own archive is empty until its first backup. An empty source is a mistake. */
    private @Nullable BackupInstance findInstance(ObjectStore store) throws IOException {
        BackupInstance instance = instances.get(store);
        if (instance == null
                && (store != stores.get(0)
                        || !BackupDirectory.listFiles(store, Kind.INSTANCE).isEmpty())) {
            instance = BackupInstance.read(store);
            instances.put(store, instance);
        }
        return instance;
    }

    /** The source of a restore may have started generations since, whose numbers this cluster may use too. */
    private static long findMaxGeneration(ObjectStore store, BackupInstance instance, ClusterMetadata metadata) {
        Long sourceGeneration = metadata.settings().get(ClusterMetadata.getSourceKey(instance.getInstanceId()));
        if (sourceGeneration != null) {
            return sourceGeneration;
        }
        instance.checkCluster(store, ClusterIdentity.of(metadata).instanceId());
        return Long.MAX_VALUE;
    }

    private @Nullable List<AppliedEntry> readEntries(
            ObjectStore store, BackupInstance instance, BackupFile file, long offset) throws IOException {
        try {
            return blocks.readEntries(store, instance.getInstanceId(), file, offset);
        } catch (DamagedFileException e) {
            throw BackupException.ofDamage(store, file, e);
        }
    }

    private static Archive.Page createPage(long generation, List<AppliedEntry> entries, Request.Read read) {
        List<AppliedEntry> page = new ArrayList<>();
        long pageBytes = 0;
        long endOffset = read.fromOffset();
        for (AppliedEntry entry : entries) {
            page.add(entry);
            pageBytes += countBytes(entry);
            endOffset = entry.getEndOffset();
            if (pageBytes >= Math.min(read.maxBytes(), MAX_PAGE_BYTES)
                    || endOffset - read.fromOffset() >= read.maxRecords()) {
                break;
            }
        }
        return new Archive.Page(generation, page, endOffset);
    }

    static int countBytes(AppliedEntry entry) {
        return EntryCompression.getOriginalLength(entry.entry()) + entry.results().length;
    }

    private ArchiveListing getListing(ObjectStore store, Archive.Query query, long maxGeneration) throws IOException {
        ArchiveListing listing = findListing(store, query, maxGeneration);
        IndexKey key = new IndexKey(store, query.shard());
        ArchiveIndex index = findIndex(key);
        if (listing == null && index != null) {
            listing = ArchiveListing.listWindow(store, query, maxGeneration, index);
        }
        if (listing == null) {
            index = new ArchiveIndex(query.info());
            listing = ArchiveListing.listShard(store, query, index);
            rememberIndex(key, index);
        }
        rememberListing(listing);
        return listing;
    }

    private synchronized @Nullable ArchiveIndex findIndex(IndexKey key) {
        return indexes.get(key);
    }

    private synchronized void rememberIndex(IndexKey key, ArchiveIndex index) {
        indexes.put(key, index);
        if (indexes.size() > MAX_INDEXES) {
            indexes.remove(indexes.keySet().iterator().next());
        }
    }

    private synchronized @Nullable ArchiveListing findListing(
            ObjectStore store, Archive.Query query, long maxGeneration) {
        return listings.stream()
                .filter(listing -> listing.canAnswer(store, query, maxGeneration))
                .findFirst()
                .orElse(null);
    }

    private synchronized void rememberListing(ArchiveListing listing) {
        listings.remove(listing);
        listings.addFirst(listing);
        if (listings.size() > MAX_LISTINGS) {
            listings.removeLast();
        }
    }

    /** Older listings of the shard may name the same deleted file. */
    private synchronized void forgetListing(ArchiveListing listing) {
        listings.removeIf(other -> other.shard() == listing.shard());
    }
}
