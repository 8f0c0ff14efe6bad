package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.NO_TAG;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tags that each row has under one prefix, so that an assignment need not test them all. It is derived state in native memory, which
 * only the range's writer uses.
 *
 * <p>Each row has a 32-bit <em>list</em>: 0 for no tag, the ID of its only tag, or the complement of the number of a node. A node has a tag
 * ID and the list of the row's other tags. ID 0 belongs to the known users, so it is never under a prefix.
 *
 * <p>A <em>complete</em> index has all rows, and counts as a cache of the heap. A <em>partial</em> one is exact only for the users of some
 * assignments of the current batch.
 */
final class AssignIndex {
    private static final int NODE_BYTES = 2 * Integer.BYTES;
    private static final int NODES_PER_BLOCK = 1 << 12;
    private static final int TILE_BYTES = Blocks.TILE_ROWS * Integer.BYTES;

    /** An entry of {@link #listsByRow} on the Java heap. */
    private static final int MAP_ENTRY_BYTES = 80;

    final byte[] prefix;

    /** The number, in its batch, of the last update that a partial index serves. */
    final int lastUpdateNumber;

    /** The rows of bulk updates that were entered since the last assignment. */
    long bulkRowCount;

    /** The range's clock at the last assignment. */
    int usedSeconds;

    private final NativeHeap heap;

    /** The lists of the rows of each tile, or 0 if none of them has had a tag. */
    private long[] tiles = {};

    /** Replaces {@link #tiles} in a partial index: the address of each row's list, which lies in a node of its own. */
    private final @Nullable Map<Integer, Long> listsByRow;

    private long byteCount;
    private boolean isReleased;
    private long[] nodeBlocks = {};
    private int nodeCount;

    /** The unused nodes, linked like a row's list that ends with 0. */
    private int freeList;

    private AssignIndex(NativeHeap heap, byte[] prefix, @Nullable Map<Integer, Long> listsByRow, int lastUpdateNumber) {
        this.heap = heap;
        this.prefix = prefix;
        this.listsByRow = listsByRow;
        this.lastUpdateNumber = lastUpdateNumber;
    }

    static AssignIndex createComplete(NativeHeap heap, byte[] prefix) {
        return new AssignIndex(heap, prefix, null, Integer.MAX_VALUE);
    }

    static AssignIndex createPartial(NativeHeap heap, byte[] prefix, int lastUpdateNumber) {
        return new AssignIndex(heap, prefix, new HashMap<>(), lastUpdateNumber);
    }

    boolean isPartial() {
        return listsByRow != null;
    }

    /** Returns the memory that the index has taken, also after its release. */
    long getByteCount() {
        return byteCount;
    }

    boolean coversName(byte[] bytes, int offset, int length) {
        return length >= prefix.length
                && bytes[offset] == prefix[0]
                && Arrays.equals(bytes, offset, offset + prefix.length, prefix, 0, prefix.length);
    }

    /** Enters the members of a tag that the index does not have yet. Stops, and returns false, once it takes over {@code maxBytes}. */
    boolean tryAddTag(int tagId, RowSet rows, long maxBytes) {
        for (IdSet part : rows) {
            for (IdSet.Cursor tile = part.openCursor(); tile.next(); ) {
                tile.forEachId(row -> prependTag(provideList((int) row), tagId));
                if (byteCount > maxBytes) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Does nothing after {@link #release}, since an update may outlast the indexes that cover its tag. */
    void recordEdit(int row, int tagId, boolean isAdd) {
        long head = isReleased ? 0 : isAdd ? provideList(row) : findList(row);
        if (head == 0) {
            return;
        }
        // The address of the list that starts with the tag, or of the last one, and that of the list before.
        long list = head;
        long previousList = 0;
        while (Memory.getInt(list) < 0 && Memory.getInt(locateNode(list)) != tagId) {
            previousList = list;
            list = locateNode(list) + Integer.BYTES;
        }
        boolean isListed = Memory.getInt(list) < 0 || Memory.getInt(list) == tagId;
        if (isListed == isAdd) {
            return;
        }
        if (isAdd) {
            prependTag(head, tagId);
        } else if (Memory.getInt(list) < 0) {
            replaceNode(list, Memory.getInt(locateNode(list) + Integer.BYTES));
        } else if (previousList != 0) {
            replaceNode(previousList, Memory.getInt(locateNode(previousList)));
        } else {
            Native.putInt(list, 0);
        }
    }

    /** Returns the list of {@code row}, and so loads it into the CPU cache. */
    int readList(int row) {
        long list = findList(row);
        return list == 0 ? 0 : Memory.getInt(list);
    }

    /** Returns a tag of {@code row} other than {@code keptId}, or {@code NO_TAG}. */
    int findOtherTag(int row, int keptId) {
        long list = findList(row);
        if (list == 0) {
            return NO_TAG;
        }
        for (; Memory.getInt(list) < 0; list = locateNode(list) + Integer.BYTES) {
            if (Memory.getInt(locateNode(list)) != keptId) {
                return Memory.getInt(locateNode(list));
            }
        }
        int lastId = Memory.getInt(list);
        return lastId == 0 || lastId == keptId ? NO_TAG : lastId;
    }

    void release() {
        Arrays.stream(tiles).filter(tile -> tile != 0).forEach(heap::release);
        Arrays.stream(nodeBlocks).forEach(heap::release);
        isReleased = true;
        if (!isPartial()) {
            heap.addCacheBytes(-byteCount);
        }
    }

    private long allocateBlock(long blockBytes) {
        byteCount += blockBytes;
        if (!isPartial()) {
            heap.addCacheBytes(blockBytes);
        }
        return heap.allocate(blockBytes);
    }

    private long findList(int row) {
        if (listsByRow != null) {
            return listsByRow.getOrDefault(row, 0L);
        }
        int tile = row >>> Blocks.TILE_BITS;
        return tile < tiles.length && tiles[tile] != 0 ? tiles[tile] + (long) (char) row * Integer.BYTES : 0;
    }

    private long provideList(int row) {
        if (listsByRow != null) {
            return listsByRow.computeIfAbsent(row, _ -> {
                long list = getNodeAddress(allocateNode());
                Native.putInt(list, 0);
                byteCount += MAP_ENTRY_BYTES;
                return list;
            });
        }
        int tile = row >>> Blocks.TILE_BITS;
        if (tile >= tiles.length) {
            tiles = Arrays.copyOf(tiles, tile + 1);
        }
        if (tiles[tile] == 0) {
            tiles[tile] = allocateBlock(TILE_BYTES);
            Native.fill(tiles[tile], TILE_BYTES, 0);
        }
        return findList(row);
    }

    /** Returns the address of the first node of the list at the address {@code list}. */
    private long locateNode(long list) {
        return getNodeAddress(~Memory.getInt(list));
    }

    private long getNodeAddress(int node) {
        return nodeBlocks[node / NODES_PER_BLOCK] + (long) (node % NODES_PER_BLOCK) * NODE_BYTES;
    }

    private void prependTag(long list, int tagId) {
        int otherTags = Memory.getInt(list);
        if (otherTags == 0) {
            Native.putInt(list, tagId);
            return;
        }
        int node = allocateNode();
        Native.putInt(getNodeAddress(node), tagId);
        Native.putInt(getNodeAddress(node) + Integer.BYTES, otherTags);
        Native.putInt(list, ~node);
    }

    private int allocateNode() {
        if (freeList != 0) {
            int node = ~freeList;
            freeList = Memory.getInt(getNodeAddress(node) + Integer.BYTES);
            return node;
        }
        if (nodeCount % NODES_PER_BLOCK == 0) {
            nodeBlocks = Arrays.copyOf(nodeBlocks, nodeBlocks.length + 1);
            nodeBlocks[nodeBlocks.length - 1] = allocateBlock((long) NODES_PER_BLOCK * NODE_BYTES);
        }
        return nodeCount++;
    }

    /** Frees the first node of the list at the address {@code list}, and stores {@code newList} there. */
    private void replaceNode(long list, int newList) {
        Native.putInt(locateNode(list) + Integer.BYTES, freeList);
        freeList = Memory.getInt(list);
        Native.putInt(list, newList);
    }
}
