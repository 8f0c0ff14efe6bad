/** The write-ahead log that all replicas of a node share, so that one fsync serves them all. */
package io.orthant.server.wal;
