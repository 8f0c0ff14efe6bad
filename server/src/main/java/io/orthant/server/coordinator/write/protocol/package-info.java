/** The messages, options and results of writes. */
package io.orthant.server.coordinator.write.protocol;
