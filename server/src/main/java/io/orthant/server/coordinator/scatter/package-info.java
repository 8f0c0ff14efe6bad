/**
 * What reads and writes share to reach many nodes: one tree ({@code Grid}), one failure detector, one score per peer and one
 * hedge budget. See journal/scatter-gather.md.
 */
package io.orthant.server.coordinator.scatter;
