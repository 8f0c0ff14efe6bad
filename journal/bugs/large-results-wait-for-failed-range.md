# A range without a majority made breakdowns and large pages of healthy ranges time out

What this leaves open is superseded by [memory pools](../memory-pools.md).

Found by an independent tester (a model), area `core`, on real processes.

## How it showed

40 clients repeated a breakdown of all users while one range had no majority. Breakdowns and pages of 10,000 IDs of a healthy range took up to 5 s, and a third got 504.

## Cause

Such queries take one of the `largeResults` permits, one per 128 MiB of heap, in order of arrival. They took it before their first round.
A query of the failed range held it for at least 400 ms, so the node ended 5 queries a second.

## Fix

A large query first runs an empty job over its interval, without a permit and without a pin. If a range is unavailable, it fails there. The permits cover the same work as before.

Two other designs were rejected without a trial:

- Taking the permit after the pinned first round needs no further round. But every waiter would then hold pins, and waiters could evict those of the running queries.
- Probing only when no permit is free lets failing queries take the free ones, for as long as their timeout if the range stalls.

## Cost and what remains

One more round trip to the replicas for each prefix breakdown, wide listing and page above 4,096 IDs.
Queries that have passed the probe when a range fails still hold their permits until they fail, so other queries can time out for about one timeout.

A query that is limited to healthy ranges, and names a tag that they lack, asks the other ranges for that tag while it holds its permit. The probe does not cover that:
it would have to pass its list of unverified tags to the second run.

## Tests

`LargeResultIsolationTest.queriesOfAnUnavailableRangeDoNotDelayThoseOfAnother` failed before the fix. `tagChecksInAnUnavailableRangeDoNotFailOtherQueries` is expected to fail.
