# A queue of counts starved the updates of the same Java client

**Found by** a developer (a model), who profiled [the first seconds after a load](counts-fail-after-a-first-load.md).

**How it showed.** Updates took up to 15 s in the client, and all ended at about the same time. Those in the nodes' slow-query logs had taken about 1 s.

**Cause.** Requests that wait for a TLS connection were served by deadline. A count has 5 s and an update 30 s, so every new count overtook the waiting updates.

**Fix.** The pool of counts and updates serves in the order of arrival. That of exports keeps the order by deadline, which was meant for it.

**Test.** `ConnectionPoolTest.updateGetsAReleasedConnectionBeforeALaterCount`.
