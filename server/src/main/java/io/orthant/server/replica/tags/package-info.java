/**
 * The replicated state of the staged commit, which makes a save, replace or drop atomic across ranges. {@link
 * io.orthant.server.replica.tags.TagStep} lists the steps; journal/staged-commit.md gives the reasons.
 */
package io.orthant.server.replica.tags;
