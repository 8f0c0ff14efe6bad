/** The deterministic state machine of one range. */
package io.orthant.server.replica.state;
