/**
 * Saves, replaces and drops tags by a staged commit. {@link io.orthant.server.coordinator.tags.TagCoordinator} is the entry
 * point, {@code TagTransaction} drives one request, and {@code TagRecovery} ends the operations of failed coordinators.
 */
package io.orthant.server.coordinator.tags;
