/** The black-box fault test, and the benchmark of latency during faults. Both use only the HTTP API and real processes. */
package io.orthant.testkit.faults;
