/** The write-ahead log that all replicas of a node share, so that one group commit serves them all. */
package io.orthant.server.wal;
