/**
 * {@code orthant ingest kafka}. Each partition is one Orthant producer whose sequence is the offset of a request's last
 * record, so the ranges themselves ignore a replay after a crash and the late write of a consumer that lost the partition.
 */
package io.orthant.cli.kafka;
