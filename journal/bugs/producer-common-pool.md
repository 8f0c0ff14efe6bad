# The Java producer deadlocked in a parallel stream

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** A parallel stream that added 2 million users to a `Producer` never returned, on an idle cluster.

**Cause.** A lane handled its response in the common fork-join pool. The stream's tasks held all threads of that pool, and each
waited for a lane. Scans, discovery and queued imports used the same pool.

**Fix.** `Futures.EXECUTOR`, a cached pool of daemon threads, runs all of that work. A `ManagedBlocker` in the producer would have
left the other three users exposed to any caller that blocks the common pool. A fixed pool would deadlock in the same way once
callbacks block.

**Cost.** A burst of large responses can start a thread for each; they end after an idle minute. The stream now takes 2 s.

**Test.** `CallOutcomeTest.needsNoThreadOfTheCommonPool`.
