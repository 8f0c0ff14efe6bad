/** Compares comparisons and sums of values with other engines on one thread, and measures the updates of values. */
package io.orthant.benchmarks.values;
