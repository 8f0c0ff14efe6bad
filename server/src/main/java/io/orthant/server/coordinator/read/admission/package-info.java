/** Decides when a query may start. */
package io.orthant.server.coordinator.read.admission;
