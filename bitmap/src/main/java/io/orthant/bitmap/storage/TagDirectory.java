package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.PAGE_BITS;

import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds the slots of a range's tags by ID. A <em>leaf</em> is a block with the entries of 64 consecutive {@link Pages}, and holds one
 * reference to each. Forks share leaves, pages and blocks, and a writer copies what is shared from the top down.
 */
final class TagDirectory {
    private static final int LEAF_BITS = 6;
    private static final int LEAF_PAGES = 1 << LEAF_BITS;
    private static final int LEAF_BYTES = LEAF_PAGES * Pages.ENTRY_BYTES;

    /** Visiting a slot takes about as long as copying this many bytes. */
    private static final int VISIT_BYTES = 32;

    private final NativeHeap heap;

    /** 0 for a leaf that never had a tag. */
    private long[] leaves = {};

    /** The number of unreleased directories that may share leaves and pages with each other, including this one. */
    private final AtomicInteger forkCount;

    TagDirectory(NativeHeap heap) {
        this(heap, new AtomicInteger());
    }

    private TagDirectory(NativeHeap heap, AtomicInteger forkCount) {
        this.heap = heap;
        this.forkCount = forkCount;
        forkCount.incrementAndGet();
    }

    /** If not, a writer need not load the reference counts of leaves and pages. */
    boolean mayShare() {
        return forkCount.get() > 1;
    }

    /** Several threads may fork a directory that nobody writes. */
    TagDirectory fork() {
        TagDirectory copy = new TagDirectory(heap, forkCount);
        copy.leaves = leaves.clone();
        for (long leaf : leaves) {
            if (leaf != 0) {
                heap.retain(leaf);
            }
        }
        return copy;
    }

    /** Returns a directory with only the selected tags, which shares their blocks. */
    TagDirectory forkTags(TagSelection tags) {
        TagDirectory copy = new TagDirectory(heap, forkCount);
        for (int index = tags.getPageCount() - 1; index >= 0; index--) {
            int pageNumber = tags.getPageNumber(index);
            long mask = getPageMask(pageNumber);
            if ((mask & tags.getMask(index)) == 0) {
                continue;
            }
            copy.preparePage(pageNumber);
            long entry = findEntry(pageNumber);
            if ((mask & tags.getMask(index)) == mask) {
                heap.retain(Pages.getPage(entry));
                Pages.setEntry(copy.findEntry(pageNumber), mask, Pages.getPage(entry));
            } else {
                Pages.copyPage(heap, pageNumber, entry, tags.getMask(index), copy.findEntry(pageNumber));
            }
        }
        return copy;
    }

    void release() {
        for (int leafIndex = 0; leafIndex < leaves.length; leafIndex++) {
            releaseLeaf(leafIndex, leaves[leafIndex]);
        }
        forkCount.decrementAndGet();
    }

    /** Returns a number above that of every page. */
    int getPageCount() {
        return leaves.length << LEAF_BITS;
    }

    long getPageMask(int pageNumber) {
        long entry = findEntry(pageNumber);
        return entry == 0 ? 0 : Pages.getMask(entry);
    }

    boolean hasTag(int tagId) {
        return (getPageMask(tagId >>> PAGE_BITS) >>> tagId & 1) != 0;
    }

    /** Returns the lowest ID of a tag from {@code fromId} on, or {@link TagDictionary#NO_TAG}. */
    int findNextTag(int fromId) {
        long ignoredMask = (1L << fromId) - 1;
        for (int pageNumber = fromId >>> PAGE_BITS; pageNumber < getPageCount(); pageNumber++, ignoredMask = 0) {
            long mask = getPageMask(pageNumber) & ~ignoredMask;
            if (mask != 0) {
                return pageNumber << PAGE_BITS | Long.numberOfTrailingZeros(mask);
            }
        }
        return TagDictionary.NO_TAG;
    }

    /** Returns the address of a slot for reading, or 0 if the tag is absent. */
    long findSlot(int tagId) {
        long entry = findEntry(tagId >>> PAGE_BITS);
        return entry == 0 || (Pages.getMask(entry) >>> tagId & 1) == 0 ? 0 : Pages.locateSlot(entry, tagId);
    }

    long getHandle(int tagId) {
        long slot = findSlot(tagId);
        return slot == 0 ? Blocks.ABSENT : Slots.getHandle(slot);
    }

    /** Returns the entry of a page for reading, or 0 if its leaf does not exist. */
    long findEntry(int pageNumber) {
        int leafIndex = pageNumber >>> LEAF_BITS;
        return leafIndex < leaves.length && leaves[leafIndex] != 0 ? locateEntry(leaves[leafIndex], pageNumber) : 0;
    }

    /** Makes the page's leaf writable. Afterwards, and until the next fork, different threads may write different pages. */
    void preparePage(int pageNumber) {
        int leafIndex = pageNumber >>> LEAF_BITS;
        if (leafIndex >= leaves.length) {
            leaves = Arrays.copyOf(leaves, leafIndex + 1);
        }
        if (leaves[leafIndex] == 0 || (mayShare() && heap.isShared(leaves[leafIndex]))) {
            copyLeaf(leafIndex);
        }
    }

    /** Returns the entry of the tag's page for writing. The page's blocks may still be shared. */
    long provideEntry(int tagId) {
        int pageNumber = tagId >>> PAGE_BITS;
        preparePage(pageNumber);
        long entry = locateEntry(leaves[pageNumber >>> LEAF_BITS], pageNumber);
        if (mayShare() && Pages.getPage(entry) != 0 && heap.isShared(Pages.getPage(entry))) {
            Pages.replacePage(heap, pageNumber, entry);
        }
        return entry;
    }

    /** Loads the slots with overlapping cache misses, and returns a value that keeps the JIT from removing the loads. */
    int prefetchSlots(int[] tagIds, int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            long slot = findSlot(tagIds[index]);
            sum += slot == 0 ? 0 : Slots.getAddSeconds(slot);
        }
        return sum;
    }

    /** Returns the Java heap of this directory's array. */
    long getRootBytes() {
        return (long) leaves.length * Long.BYTES;
    }

    /** Returns the bytes of the root, the leaves, the pages and their blocks. */
    long estimateBytes() {
        long byteCount =
                getRootBytes() + Arrays.stream(leaves).filter(leaf -> leaf != 0).count() * LEAF_BYTES;
        for (int pageNumber = 0; pageNumber < getPageCount(); pageNumber++) {
            if (getPageMask(pageNumber) != 0) {
                long entry = findEntry(pageNumber);
                byteCount += heap.getCapacity(Pages.getPage(entry));
                for (long slot = Pages.getPage(entry); slot < Pages.getSlotsEnd(entry); slot += Slots.BYTES) {
                    long block = Blocks.getBlock(Slots.getHandle(slot));
                    byteCount += block == 0 ? 0 : heap.getCapacity(block);
                }
            }
        }
        return byteCount;
    }

    /**
     * Moves the evacuated leaves, pages and blocks from the page {@code fromPage} on, until about {@code maxBytes} are copied. Returns
     * the page to continue with, or 0 at the end.
     */
    int moveEvacuatedBlocks(int fromPage, long maxBytes) {
        TagEditor editor = new TagEditor(heap);
        long movedBytes = 0;
        for (int pageNumber = fromPage; pageNumber < getPageCount(); pageNumber++) {
            if (movedBytes >= maxBytes) {
                return pageNumber;
            }
            if (pageNumber % LEAF_PAGES == 0 && heap.isEvacuated(leaves[pageNumber >>> LEAF_BITS])) {
                copyLeaf(pageNumber >>> LEAF_BITS);
            }
            long mask = getPageMask(pageNumber);
            if (mask != 0 && heap.isEvacuated(Pages.getPage(findEntry(pageNumber)))) {
                preparePage(pageNumber);
                Pages.replacePage(heap, pageNumber, findEntry(pageNumber));
                movedBytes += NativeHeap.getLength(Pages.getPage(findEntry(pageNumber)));
            }
            for (long rest = mask; rest != 0; rest &= rest - 1) {
                int tagId = pageNumber << PAGE_BITS | Long.numberOfTrailingZeros(rest);
                long block = Blocks.getBlock(getHandle(tagId));
                movedBytes += VISIT_BYTES;
                if (block != 0 && heap.isEvacuated(block)) {
                    movedBytes += heap.getCapacity(block);
                    long slot = Pages.locateSlot(provideEntry(tagId), tagId);
                    Slots.setHandle(slot, editor.moveBlock(Slots.getHandle(slot)));
                }
            }
        }
        return 0;
    }

    private void copyLeaf(int leafIndex) {
        long leaf = leaves[leafIndex];
        long copy = heap.allocate(LEAF_BYTES);
        if (leaf == 0) {
            Native.fill(copy, LEAF_BYTES, 0);
        } else {
            Native.copy(copy, leaf, LEAF_BYTES);
        }
        for (int index = 0; index < LEAF_PAGES; index++) {
            long page = Pages.getPage(locateEntry(copy, index));
            if (page != 0) {
                heap.retain(page);
            }
        }
        leaves[leafIndex] = copy;
        releaseLeaf(leafIndex, leaf);
    }

    private void releaseLeaf(int leafIndex, long leaf) {
        if (leaf == 0) {
            return;
        }
        heap.release(leaf, _ -> {
            for (int index = 0; index < LEAF_PAGES; index++) {
                long entry = locateEntry(leaf, index);
                if (Pages.getMask(entry) != 0) {
                    Pages.releasePage(heap, leafIndex << LEAF_BITS | index, Pages.getMask(entry), Pages.getPage(entry));
                }
            }
        });
    }

    private static long locateEntry(long leaf, int pageNumber) {
        return leaf + (long) (pageNumber & (LEAF_PAGES - 1)) * Pages.ENTRY_BYTES;
    }
}
