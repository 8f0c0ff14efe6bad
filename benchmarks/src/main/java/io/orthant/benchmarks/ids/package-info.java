/** Compares the cost of storage and evaluation on dense, Snowflake, hashed and string IDs. */
package io.orthant.benchmarks.ids;
