/** The operations of the API: each maps validated parameters to one call of a node's components. */
package io.orthant.server.http.endpoint;
