/** Starts, finds and stops the node processes of a cluster on this machine. */
package io.orthant.cli.cluster;
