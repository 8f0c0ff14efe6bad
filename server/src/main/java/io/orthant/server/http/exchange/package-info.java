/**
 * The life of a request, apart from what any endpoint does: connection, admission, body, dispatch, response, and the logs
 * and metrics about it.
 */
package io.orthant.server.http.exchange;
