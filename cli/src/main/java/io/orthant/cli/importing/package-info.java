/** Finds the inputs of {@code orthant import}, detects their formats and uploads them in parallel. */
package io.orthant.cli.importing;
