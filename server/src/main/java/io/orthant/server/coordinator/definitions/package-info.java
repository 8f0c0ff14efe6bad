/** Changes named definitions, and expands them and relative dates in queries. See journal/definitions.md. */
package io.orthant.server.coordinator.definitions;
