/**
 * The replicas of a node: each joins a Raft group to a range's bitmaps. The package persists them, splits them, transfers
 * snapshots, and keeps a replica that may have lost state out of every quorum. All state belongs to the event loop.
 */
package io.orthant.server.replica;
