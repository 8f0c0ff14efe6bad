# Overlaps of healthy ranges time out behind tag checks in a failed range

What this leaves open is superseded by [memory pools](../memory-pools.md).

Found by an independent tester (a model), area `heap fixes`, on real processes. **Open.** It is new with the leases of 26f3475b.

## How it showed

Five nodes of 256 MiB had 100 healthy ranges and one without a majority. 200 clients with a `timeout_ms` of 30,000 repeated an overlap of 64 tags, limited to the healthy ranges. One tag existed only in the failed range.
Another client's overlap of healthy ranges and tags got 504 in 3 of 3 requests, in 2 of 2 runs. Without the fault, 7 of 7 succeeded, with a median of 1.1 s.
With the default timeout for the 200 or 300 clients, it took 4.8 to 4.9 s and succeeded.

## Cause

`JobAdmission.runJob` holds the lease during `CheckedJob.verifyMissing`, which waits 400 ms for the failed range. Nine leases fitted, so the node ended about 22 overlaps a second.
The availability probe covers only the query's interval. Counts of many expressions take the same leases, but were not run. [Breakdowns and large pages](large-results-wait-for-failed-range.md) have the same defect.

## Fix

None was tried, for lack of time to test one. The leases stay: the build before them stopped answering under a similar load of 300 clients.

## Tests

`OverlapIsolationTest.tagChecksInAnUnavailableRangeDoNotFailOtherOverlaps` is expected to fail, with a timeout of the other client. The same load passes without the fault, and without the tag check.

## The tester's unconfirmed leads

- 4,200 concurrent counts of 20 expressions through 7 nodes, each with 64,000 bytes of values and thus without a lease, all got 504 after 60 s, in 2 of 2 runs on four busy cores.
  One heap reached 254 of 256 MiB, with a full collection of 2.2 s. No node exited. This was not compared with the earlier build.
- With 1,400 clients of overlaps of 10 tags and no fault, 419 of 2,203 requests got 503, in one run. CPU starvation is not ruled out.
- On saturated cores, no overlap succeeded in a run with a pause (60 clients, 64 tags) and in one with a cut link (300 clients, 10 tags). A waiter may start with almost no time left.
- From reading: overlaps that already wait when a range fails each hold a lease for 400 ms, and a client's overlap of healthy ranges cannot overtake that client's own waiters.
- Not run: mixed versions, Roaring exports under pin eviction, and more than 400 ranges.
