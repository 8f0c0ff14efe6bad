/**
 * Evaluates expressions on one version of a range. A {@link io.orthant.bitmap.evaluation.Plan} is bound to the version as
 * a tree of nodes, which computes the whole expression one chunk at a time in a few blocks of scratch memory.
 */
package io.orthant.bitmap.evaluation;
