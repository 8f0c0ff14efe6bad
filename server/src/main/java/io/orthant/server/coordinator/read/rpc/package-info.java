/** Requests with retransmission and cancellation over the lossy transport. */
package io.orthant.server.coordinator.read.rpc;
