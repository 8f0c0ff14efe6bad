/** The options and shared state of a query, and reads of one consistent version of its tags. */
package io.orthant.server.coordinator.read.context;
