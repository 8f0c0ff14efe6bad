/** The request and response bodies of the HTTP API. Their JSON names are the component names in snake case. */
package io.orthant.client.api;
