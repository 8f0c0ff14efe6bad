/** Reads and changes the positions of streams. */
package io.orthant.server.coordinator.streams;
