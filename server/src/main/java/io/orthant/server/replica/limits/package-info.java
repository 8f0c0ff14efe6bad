/** The limits on memory, rows, tags and producers that a leader checks before it proposes an entry. */
package io.orthant.server.replica.limits;
