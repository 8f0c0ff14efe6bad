/** Clusters of real node processes for tests, with faults of the process, the network and the disk. */
package io.orthant.testkit.cluster;
