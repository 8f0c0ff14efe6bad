/**
 * The one resident copy of a range's tags, over dense rows.
 *
 * <p>A version refers to leaves, a leaf to pages, and a page to the blocks of its larger tags. All four count their references. The
 * writer edits in place what only it refers to, and copies the rest first, so a retained version never changes. {@link
 * io.orthant.bitmap.storage.RangeStore} writes, and {@link io.orthant.bitmap.storage.TagView} reads. See docs/storage.md.
 */
package io.orthant.bitmap.storage;
