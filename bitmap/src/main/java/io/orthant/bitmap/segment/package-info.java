/**
 * The files that hold a range's checkpoints; docs/segments.md describes their format. Every byte is read through {@link
 * io.orthant.bitmap.segment.VerifiedFile}, which compares it with a checksum first.
 */
package io.orthant.bitmap.segment;
