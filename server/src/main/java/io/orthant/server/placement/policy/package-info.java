/**
 * The controller's decisions, as pure functions of a {@link io.orthant.server.placement.policy.ClusterModel}: no clock,
 * messages or randomness. journal/placement-policies.md has the measurements behind the constants.
 */
package io.orthant.server.placement.policy;
