/** Background work on all replicas of a node: checkpoints, log retention, eviction and integrity checks. */
package io.orthant.server.replica.maintenance;
