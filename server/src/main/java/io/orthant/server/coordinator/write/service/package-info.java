/** Receives writes from other nodes, and proposes them to local replicas. */
package io.orthant.server.coordinator.write.service;
