/**
 * The consensus core: a state machine without I/O, threads or a clock. Besides Raft with pre-vote, check-quorum,
 * learners and leadership transfer, it tracks which commit index a majority has fsynced, and it lets a replica that lost
 * state recover without voting.
 */
package io.orthant.raft;
