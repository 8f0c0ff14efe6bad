/** Detects voters that are silent or have lost their state. */
package io.orthant.server.replica.voters;
