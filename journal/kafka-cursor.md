Superseded by [kafka-offsets.md](kafka-offsets.md).

# A cursor in the cluster for each Kafka partition

## Problem

A range keeps one sequence per producer, and applies a request with a higher one whole. A Kafka partition's sequence is the last offset of a request.
That is exact only if every consumer cuts the partition into the same requests. The bounds were kept in the metadata of Kafka's commit, which a reset erases,
an expiry deletes and an unclean election rolls back. A conflict was always taken for a harmless replay. Four bugs had this root:
`bugs/kafka-late-write.md`, `bugs/kafka-rewind.md`, `bugs/kafka-truncation.md` and `bugs/kafka-long-stop.md`.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Send each update's offset, and let ranges skip applied ones | Exact for any batching, with no extra round trip. But it changes the batch format in the log and on the wire, cannot see that a truncation has reused offsets, and still forgets after 30 days |
| Ask all ranges for the producer's highest sequence | It gives the end of the last request but not its start, needs every range, and races with a late write |
| The leader epoch in the sequence's high bits | Covers only truncation, and applies the new records silently although the cluster holds some that Kafka has lost |
| Never expire `/long-lived` producers | Retired groups would fill every range's table for good, and replicas of two releases would disagree |
| The system range's metadata | Each change is sent to all nodes |
| A compare-and-set value in the first range | Chosen. `PutMetadata` exists in every log format, so no stored format changes |

## Design

The cursor holds the acknowledged position with its leader epoch, the partition count, a fingerprint of the last record, and a claim: the last offset, checksum and time of the request that
may be in flight. A consumer sends a request only after its claim is stored. Whoever finds a claim reads through its last offset, compares the checksum, and
sends the same request. A consumer that loses the compare-and-set starts again from the stored cursor. An idle consumer removes its claim.

The leader compares before it proposes, with one proposal per cursor in flight, so the replicated command stays a plain put. A read proposes a put without
effect, since a deposed leader could otherwise answer. A split leaves the cursors in the left half; copies would multiply as the producer tables did.

The producer IDs are unchanged, and the bounds are still committed to Kafka. So a consumer takes over from one without cursors, even after its crash.
With real processes, a killed consumer of 69a9d54 had applied 40,000 of 500,000 pairs, and its successor changed exactly the other 460,000.

## Costs

- One more replicated write before each request, in series with it, and one when a partition becomes idle. Alternating runs of 5 million pairs
  took 49, 85, 93 and 80 s with the consumer of 69a9d54, and 95, 93 and 89 s with this one. Three nodes on four busy cores were the limit, so that
  does not show the cost for a fast cluster.
- Every partition now waits while the first range is unavailable.
- The nodes must be upgraded before the consumers. Two new messages between nodes, which older nodes skip.
- At most 20,000 cursors. Nothing deletes those of a retired group automatically, because an expiry is the bug.
