/** Files outside the data directory: a directory of a file system, or a prefix of a bucket in object storage. */
package io.orthant.server.storage;
