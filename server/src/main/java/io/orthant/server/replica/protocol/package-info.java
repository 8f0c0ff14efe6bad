/** The messages between replicas, other than those of Raft. */
package io.orthant.server.replica.protocol;
