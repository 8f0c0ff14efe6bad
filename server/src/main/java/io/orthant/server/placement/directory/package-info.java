/** A node's copy of the cluster's nodes, routes and metadata, in memory and on disk. */
package io.orthant.server.placement.directory;
