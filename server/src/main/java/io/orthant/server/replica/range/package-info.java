/** The values that describe a range and its log entries, and the interfaces through which other packages use a replica. */
package io.orthant.server.replica.range;
