/** The batches of (user, tag) pairs that an import produces, and its options. */
package io.orthant.server.ingest.batch;
