/**
 * Sets of user IDs and batches of updates in the encoded form in which they travel between nodes and lie in the log, and
 * their conversion from and to portable Roaring bitmaps.
 */
package io.orthant.bitmap.ids;
