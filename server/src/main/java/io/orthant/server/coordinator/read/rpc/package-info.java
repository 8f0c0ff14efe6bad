/** Requests with retransmission and cancellation over the lossy transport, and the detection of failed and slow nodes. */
package io.orthant.server.coordinator.read.rpc;
