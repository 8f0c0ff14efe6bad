/** Aggregates, crosstabs and the lookup of one user. */
package io.orthant.server.coordinator.read.report;
