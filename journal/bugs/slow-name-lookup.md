# One node's slow name lookup stalled the Java client

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** While the name server did not answer for one dead node, counts on the healthy nodes timed out.

**Cause.** Netty's default resolver blocks the I/O thread, which all connections share.

**Fix.** `HostResolver` looks up each name on a worker thread, once for all waiting connections, and the client tries each address of the name.
Two leads of the same tester are fixed with it: one advertised URL that Java cannot parse ended discovery, and imports went to nodes that were listed as down.

**Cost.** One thread switch per new connection to a name.

**Tests.** `ConnectionPoolTest`, `EndpointPoolTest.importsAvoidANodeThatIsListedAsDownOrHasAnInvalidUrl`.
