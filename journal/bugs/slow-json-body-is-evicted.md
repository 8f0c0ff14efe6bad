# Slow senders of JSON bodies got 429 beside large updates

**Found by** an independent tester (a model), area `client fixes`. The [eviction of stalled bodies](stalled-json-body-blocks-updates.md) caused it.

**How it showed.** Beside steady updates of 20 MiB on a heap of 256 MiB, senders of 8 and 20 kB/s got 429 for 36 of 36 requests.

**Cause.** Any body below 32 KiB/s counted as stalled. A request that lacked megabytes evicted all of them, although they held a few kilobytes each.

**Fix.** 2 KiB in 2 s count as progress. Stalled bodies are evicted, the largest first, only while they hold over a 16th of the budget together.

**Rejected.** An exemption for each small body: many of them could fill the budget again.

**Tests.** `HttpServerTest.slowBodyAndSmallStalledBodyAreNotEvicted` failed without the fix. `smallStalledBodiesAreEvictedIfTheyFillTheBudgetTogether` covers the other side.
The first version of the former hung when it failed, because its open channels kept their reservations.

**Cost.** A large body that arrives at 1 KiB/s keeps its memory. A request that needs nearly the whole budget gets 429 beside a small stalled body, as beside any other request, until [a later fix](small-stalled-body-blocks-large-update.md).
