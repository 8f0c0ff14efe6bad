/** The clock, threads and disk behind interfaces, so that a simulator can replace them, and their real implementations. */
package io.orthant.server.runtime;
