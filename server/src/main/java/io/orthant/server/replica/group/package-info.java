/** Connects the state machine of one range to Raft, the disk and the network. */
package io.orthant.server.replica.group;
