package io.fencelog.storage.keys;

import java.nio.ByteBuffer;

/** A reusable buffer with the entries of one page of a run. For one thread at a time. */
final class EntryPage {
    final byte[] entries = new byte[PageLayout.MAX_ENTRY_BYTES + PageLayout.SLACK_BYTES];
    int length;

    private final PageLayout layout = new PageLayout();

    /** Replaces the entries with those of the verified page at {@code index} of {@code pages}, a heap buffer. */
    void loadPage(RunFooter footer, ByteBuffer pages, int index) {
        length = RunPages.getContentLength(pages, index);
        if (footer.isPacked()) {
            length = layout.unpackEntries(pages.array(), pages.arrayOffset() + index, length, entries);
        } else {
            pages.get(index, entries, 0, length);
        }
    }
}
