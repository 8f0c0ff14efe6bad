/** Measures what definitions and the check for missing days cost. */
package io.orthant.benchmarks.definitions;
