/** Splits a write by range, and sends each part to its leader until it is acknowledged. */
package io.orthant.server.coordinator.write.dispatch;
