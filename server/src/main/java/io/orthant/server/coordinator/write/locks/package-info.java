/** Queues the writes that wait for a locked tag. */
package io.orthant.server.coordinator.write.locks;
