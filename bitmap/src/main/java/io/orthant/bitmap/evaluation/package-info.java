/**
 * Evaluates expressions on one version of a range.
 *
 * <ul>
 *   <li>A {@code Plan} is an expression in canonical form: a tree of {@code Term}s that all ranges share.
 *   <li>For a {@code Pass} over a range's tiles, the {@code Binder} turns terms into {@code Node}s, which hold the open tags.
 *   <li>A node is either <em>scanned</em>, which computes its bitsets for a span of tiles, or <em>probed</em> with listed rows. The
 *       {@code IntersectionNode} chooses, by estimates and by the rows that its first factors leave.
 *   <li>The {@code PassRunner} gives each of many plans its turn at a span, so that they share memory traffic and equal nodes.
 *   <li>{@code StoredSets} keeps the unions and counts of often read tags, which then stand in for those tags.
 *   <li>The {@code ChangeCounter} updates an earlier count from the rows that were edited since.
 *   <li>All but the last advance in small units, so a {@code SlicedEvaluation} can pause and continue on another thread.
 * </ul>
 */
package io.orthant.bitmap.evaluation;
