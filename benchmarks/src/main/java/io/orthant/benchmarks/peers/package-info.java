/**
 * Times the evaluator on one thread against RoaringBitmap, CRoaring, ClickHouse and Valkey, on the same data and queries.
 * The script {@code benchmarks/peers} installs them and runs {@link io.orthant.benchmarks.peers.PeerBenchmark}.
 */
package io.orthant.benchmarks.peers;
