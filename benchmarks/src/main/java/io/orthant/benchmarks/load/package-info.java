/** Loads a data set into a cluster, and puts the cluster under open-loop load from one or several client machines. */
package io.orthant.benchmarks.load;
