# A small stalled body blocked an update at the size limit

**Found by** an independent tester (a model), area `client fixes`. The [share for stalled bodies](slow-json-body-is-evicted.md) caused it.

**How it showed.** On a heap of 128 MiB, a body of 20 kB grew by one byte per 2 s. An update of 16 MiB got 429 in 20 of 20 attempts.

**Cause.** A body at the size limit needs the whole budget, so it is admitted only when it is alone. Stalled bodies within a 16th of the budget were never evicted, so it never was.

**Fix.** They are also evicted if nothing else holds memory beside the refused request. The eviction then admits that request, so it is not in vain. The same update gets 200 at its first attempt.

**Cost.** A small body that pauses for 2 s gets 429 beside a request that needs most of the budget. A body that arrives at 1 KiB/s or more still keeps such a request out until it is complete.

**Test.** `HttpServerTest.smallStalledBodyIsEvictedOnlyForARequestThatIsOtherwiseAlone` failed without the fix.
