/** Node-to-node messages over TCP: one connection per peer and lane, opened on demand and used in both directions. */
package io.orthant.server.transport;
