/** Runs whole clusters of real node cores in simulated time, injects faults and checks every answer. */
package io.orthant.testkit.simulator;
