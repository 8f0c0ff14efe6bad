/** Lists the users of an expression, as a stream or in pages. */
package io.orthant.server.coordinator.read.export;
