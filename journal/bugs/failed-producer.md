# A failed producer undid the updates of its replacement

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** After an outage, a program repeated its updates in a new producer, as documented. A user whose removal was flushed
was in the tag again.

**Cause.** Calls threw at the first failed lane, while the other lanes retried for up to 30 s more. Each batch borrowed any idle
producer ID, so nothing ordered an old batch against the replacement's.

**Fix.** After a failure no lane starts a batch, and calls throw only when the requests in flight have ended. `LaneSender` keeps the
producer ID of each failed lane for the same lane of the next producer with that lane count that the same thread
creates. A user's lane is fixed, so the repeated updates reach every range of the failed batch with a higher sequence, and a copy
that is delayed in a node or the network is then stale. An interrupt of a waiting caller stops the producer too, since the
caller cannot tell that exception from a failure.

| Rejected option | Reason |
|---|---|
| Cancel the other lanes and throw at once | A node keeps trying for 5 s after its connection closes, which is just when the replacement starts |
| Give each producer fixed IDs | A program that flushes producers without closing them would fill the ranges' producer tables |
| Resend the failed batch before the replacement's first | It applies updates that the program may have decided to drop |

The first version let any thread take the IDs if it had no failed producer of its own. An independent tester (a model), area `client-fixes`, opened an
unrelated producer in another thread, and a delayed batch then undid the replacement's removal.

**Cost.** The failure can be reported up to one more write timeout later. A replacement in another process or thread, with another lane count,
or created out of order by one thread for several failed producers does not inherit the right IDs. It then has only the wait, and
the general limit of an `unknown` outcome applies.

**Tests.** `CallOutcomeTest.producerReportsAFailureOnlyAfterItsOtherRequestsHaveEnded` and `replacementContinuesTheProducerIdOfEachFailedLane`.
