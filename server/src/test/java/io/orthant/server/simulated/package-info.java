/** Deterministic, single-threaded substitutes for the clock, threads, disk and network. */
package io.orthant.server.simulated;
