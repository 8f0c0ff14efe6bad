/**
 * Membership, routing and the placement of replicas. Nothing here is needed for a correct answer: routes are a cache,
 * the controller's state is a hint, and each range's log is the authority on its bounds and members.
 */
package io.orthant.server.placement;
