/** The requests and responses of the read protocol, and the values that they carry. */
package io.orthant.server.coordinator.read.protocol;
