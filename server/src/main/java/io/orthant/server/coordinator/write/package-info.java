/**
 * The write path between the HTTP API and the replicas.
 *
 * <p>{@link io.orthant.server.coordinator.write.WriteCoordinator} admits a request and gives it a producer ID. {@code
 * WriteDispatcher} cuts it into one part per range and retries each part until the acknowledged parts tile the request.
 * {@code WriteService} proposes the parts on the receiving node. Every retry repeats the producer ID and sequence, so the
 * ranges deduplicate it, and routing errors cost only time.
 */
package io.orthant.server.coordinator.write;
