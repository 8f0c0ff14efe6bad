/**
 * The replicas of a node: each joins a Raft group to a range's bitmaps. All state belongs to the event loop. Each subpackage uses only
 * those before it:
 *
 * <ol>
 *   <li>{@code streams}, {@code tags} and {@code range} hold values and interfaces.
 *   <li>{@code state} is the state machine of one range.
 *   <li>{@code protocol} has the messages, {@code limits} the budgets, and {@code store} what the node has on disk.
 *   <li>{@code group} connects one state machine to Raft, the disk and the network.
 *   <li>{@code maintenance}, {@code snapshot}, {@code voters} and {@code recovery} work on all replicas through {@code ReplicaRegistry}.
 *   <li>{@code ReplicaHost} creates all of these and drives them.
 * </ol>
 */
package io.orthant.server.replica;
