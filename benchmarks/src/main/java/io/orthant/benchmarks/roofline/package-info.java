/** The limits that the memory bandwidth sets. */
package io.orthant.benchmarks.roofline;
