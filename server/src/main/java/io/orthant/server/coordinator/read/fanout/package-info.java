/** Keeps the messages per query few: batches concurrent queries, and in a large cluster passes them down the grid. */
package io.orthant.server.coordinator.read.fanout;
