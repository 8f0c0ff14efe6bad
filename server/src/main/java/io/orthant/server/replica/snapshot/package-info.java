/** Copies replicas to other nodes, and deletes removed replicas. */
package io.orthant.server.replica.snapshot;
