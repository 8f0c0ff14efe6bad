/** The encoders of exports: state machines that turn blocks of IDs into bytes in bounded memory, with no I/O. */
package io.orthant.server.coordinator.read.encoding;
