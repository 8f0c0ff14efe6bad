/** Times one range in the bitmap module alone. */
package io.orthant.benchmarks.storage;
