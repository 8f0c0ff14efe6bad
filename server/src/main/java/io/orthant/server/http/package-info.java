/** The HTTP API and the web console, on Netty's HTTP codec. */
package io.orthant.server.http;
