package io.orthant.server.replica.range;

import io.orthant.raft.Identity;

/**
 * What a replica knows to be committed; the evidence for read rules L and F.
 *
 * @param generation the range's generation at {@code commitIndex}
 * @param lastId no split at or below this ID is committed here, so under rule F the replica also attests for every
 *     other range that starts inside {@code (firstId of rangeId, lastId]}
 * @param identity the attestation counts only for a version whose configuration names it
 */
public record Attestation(
        long rangeId, int replicaId, long term, long commitIndex, long generation, long lastId, Identity identity) {}
