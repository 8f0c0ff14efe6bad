/** Requests, retries and timers over the lossy transport. */
package io.orthant.server.rpc;
