/**
 * The reference workload: data, queries and updates. Each is a pure function of a seed and an index, so any thread or
 * machine can generate any part, and the answer checker can generate it again.
 */
package io.orthant.benchmarks.workload;
