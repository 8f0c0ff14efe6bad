package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.storage.TagCursor;

/** The bound operands of a union or a counter. */
final class Operands {
    final TagCursor[] tags;
    final Node[] nodes;

    /** After {@link #load}: the indexes of the tags that may have members in the chunk. */
    final int[] loadedTags;

    int loadedTagCount;
    /** After {@link #load}: which nodes may have members in the chunk. */
    final boolean[] isNodeLoaded;

    int loadedNodeCount;

    private long chunkIndex;

    Operands(TagCursor[] tags, Node[] nodes) {
        this.tags = tags;
        this.nodes = nodes;
        loadedTags = new int[tags.length];
        isNodeLoaded = new boolean[nodes.length];
    }

    /** Moves to a chunk and returns how many operands may have members in it. */
    int load(long chunkIndex) {
        this.chunkIndex = chunkIndex;
        int count = 0;
        for (int index = 0; index < tags.length; index++) {
            int cardinality = tags[index].load(chunkIndex);
            loadedTags[count] = index;
            count += -cardinality >>> 31;
        }
        loadedTagCount = count;
        return count + loadNodes(chunkIndex);
    }

    /** Moves only the nodes to a chunk, and returns {@link #loadedNodeCount}. */
    int loadNodes(long chunkIndex) {
        loadedNodeCount = 0;
        for (int index = 0; index < nodes.length; index++) {
            isNodeLoaded[index] = nodes[index].load(chunkIndex);
            loadedNodeCount += isNodeLoaded[index] ? 1 : 0;
        }
        return loadedNodeCount;
    }

    TagCursor getLoadedTag(int index) {
        TagCursor tag = tags[loadedTags[index]];
        // A clause that shares the cursor may have read ahead.
        tag.load(chunkIndex);
        return tag;
    }

    /** Adds the results of the loaded nodes to {@code bitset}. */
    void addNodesTo(long bitset, Scratch scratch) {
        for (int index = 0; index < nodes.length; index++) {
            if (isNodeLoaded[index]) {
                long result = scratch.push();
                nodes[index].evaluate(result);
                Bitsets.addAll(bitset, result);
                scratch.pop();
            }
        }
    }

    long findNextChunk(long from) {
        long next = TagCursor.NO_CHUNK;
        for (int index = 0; index < tags.length && next > from; index++) {
            next = Math.min(next, tags[index].findNextChunk(from));
        }
        for (int index = 0; index < nodes.length && next > from; index++) {
            next = Math.min(next, nodes[index].findNextChunk(from));
        }
        return next;
    }
}
