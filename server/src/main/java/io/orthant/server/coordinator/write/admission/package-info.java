/** Decides when an update may start, so that the queues behind its entry node stay short. */
package io.orthant.server.coordinator.write.admission;
