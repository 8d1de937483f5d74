package io.fencelog.client;

import io.fencelog.api.RecordPage;
import io.fencelog.protocol.Generation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The generations of each shard's latest pages, for callers that pass back only a page's {@code nextOffset}. Thread-safe. */
final class PageGenerations {
    private static final int MAX_PAGES_PER_SHARD = 64;

    /** Each map is keyed by {@code nextOffset}, oldest page first. */
    private final Map<Integer, Map<Long, Long>> generationsByShard = new HashMap<>();

    synchronized void addPage(int shard, RecordPage page) {
        Map<Long, Long> generations = generationsByShard.computeIfAbsent(shard, unused -> new LinkedHashMap<>());
        generations.remove(page.nextOffset());
        generations.put(page.nextOffset(), page.generation());
        if (generations.size() > MAX_PAGES_PER_SHARD) {
            generations.remove(generations.keySet().iterator().next());
        }
    }

    /** Returns the generation of the latest page that ended at {@code offset}, or {@link Generation#UNSPECIFIED}. */
    synchronized long findGeneration(int shard, long offset) {
        return generationsByShard.getOrDefault(shard, Map.of()).getOrDefault(offset, Generation.UNSPECIFIED);
    }
}
