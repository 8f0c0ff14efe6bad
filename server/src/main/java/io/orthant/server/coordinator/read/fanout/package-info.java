/**
 * Keeps the number of messages per query low: batching of concurrent queries, and in large clusters their delegation to
 * a few aggregators. See journal/fan-out.md.
 */
package io.orthant.server.coordinator.read.fanout;
