/**
 * Streaming import. A reader per format turns the body into batches, {@code ImportStage} holds them back until enough of
 * the input is validated, and a sender writes them through the write coordinator. Everything here blocks and runs on the
 * caller's thread, never on the event loop.
 */
package io.orthant.server.ingest;
