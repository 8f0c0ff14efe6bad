# A stalled JSON body blocked its client's updates

Found by a developer (a model) who [repeated recorded stalls](../recorded-stalls.md#stalled-uploads).

**How it showed.** On a heap of 512 MiB, a body of 63 MiB stalled 100 bytes before its end. Each update above 8 KiB then got 429 until the body timed out after 30 s.
A sender of single bytes renewed that timeout without end.

**Cause.** Bodies share an eighth of the heap, one body may take all of it, and nothing could take a reservation back.

**Fix.** A request that lacks memory evicts stalled bodies, the largest first. A body is stalled if it has not grown by 64 KiB for 2 s. `BodyBuffer` drops its bytes before the reservation is
released, so the bound on the heap is the same. The evicted request gets 429, has applied nothing, and keeps its connection.

| Other rule | Why not |
|---|---|
| A shorter timeout | It would also end bodies whose memory nobody needs |
| Leave the largest arriving body uncounted | Bodies could then hold a quarter of the heap |
| Let the stalled body's own timer notice refusals | Needs no lock, but the first update would still get 429 |

**Cost.** On a node whose budget is used up, a sender below 32 KiB/s, or one that pauses for 2 s, must repeat its request. A pause of the node itself counts too.
Updates still get 429 in the first 2 s of a stall, and beside a large body that arrives faster than that. An unread response also keeps its reservation, since it can no longer be refused.

**Tests.** `HttpServerTest.bodyThatStallsAtItsEndIsEvictedForAnotherRequest` failed without the fix, for a silent sender and one of single bytes. `completeBodyAndArrivingBodyAreNotEvicted` covers the other side.
On a real node, three updates got 429 before the fix and 200 after it.
