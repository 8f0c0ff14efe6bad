/** Counts per tag: breakdowns, tag listings and idle times. */
package io.orthant.server.coordinator.read.breakdown;
