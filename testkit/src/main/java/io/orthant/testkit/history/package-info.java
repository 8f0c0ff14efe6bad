/**
 * The record of what clients sent and received during a fault test, and the checks of that record against the
 * guarantees. It knows nothing of the server's code.
 */
package io.orthant.testkit.history;
