/** Attributes the latency of one request to its stages, across nodes. */
package io.orthant.server.trace;
