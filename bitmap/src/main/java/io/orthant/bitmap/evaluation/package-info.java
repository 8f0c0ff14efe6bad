/**
 * Evaluates expressions on one version of a range.
 *
 * <ul>
 *   <li>A {@code Plan} is an {@code Intersection} of unions of tags. Whatever does not fit that form becomes {@code Step}s,
 *       which first compute it into <em>registers</em>: temporary bitsets that the intersection reads like tags.
 *   <li>A {@code Pass} runs the steps for one {@code Window} of tiles after another.
 *   <li>A {@code Scan} computes an intersection in a window, by streaming all operands or by probing with the smallest.
 *   <li>All of these advance in small units, so a {@code SlicedEvaluation} can pause and continue on another thread.
 * </ul>
 */
package io.orthant.bitmap.evaluation;
