/**
 * The coordinator's side of one round of the read protocol: whom to ask, which evaluations are fresh ({@code
 * ReadRules}), whether they tile the scope ({@code Tiling}), and when to hedge.
 */
package io.orthant.server.coordinator.read.quorum;
