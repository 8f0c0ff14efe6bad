/** The result file of a benchmark, and the figures that are derived from it. */
package io.orthant.benchmarks.result;
