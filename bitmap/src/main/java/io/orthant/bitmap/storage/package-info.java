/**
 * The tags of one range, as a stack of layers: a base segment file, at most one delta file, and deltas on the heap.
 *
 * <p>For a tag and a chunk, a layer holds a <em>container</em> that replaces the layers below, <em>edits</em> that change
 * them, or nothing. {@link io.orthant.bitmap.storage.RangeStore} writes the stack, and {@link
 * io.orthant.bitmap.storage.TagCursor} reads it. The file format is in docs/storage.md.
 */
package io.orthant.bitmap.storage;
