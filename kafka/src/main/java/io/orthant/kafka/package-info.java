/**
 * {@code orthant ingest}. Each partition is one stream, whose offset every range stores with its data and changes by compare-and-set.
 * So the ranges ignore a replay and a late write, and show which records they lack after a rollback. Kafka's commits only serve lag
 * monitoring. See journal/kafka-offsets.md.
 */
package io.orthant.kafka;
