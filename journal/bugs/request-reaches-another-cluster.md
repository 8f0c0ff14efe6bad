# A client's request reached another cluster

**Found by** an independent tester (a model), area `clients`.

**How it showed.** A node on loopback advertises `http://127.0.0.1:7700`. Its user reached it through a port forward, and ran a second cluster on
that port locally. `orthant export` printed the local cluster's users, and `orthant import` put 16 of 40 files there; both exited with 0.
A Kafka consumer whose load balancer moved to a restored cluster wrote its pending request there. The stored sequence then hid the replay.

**Cause.** A URL was taken for the identity of a node. Nothing in a request or a response said which cluster was meant.

**Fix.** A node puts its cluster ID in the header `Orthant-Cluster` of every response, and answers 421 `wrong_cluster` to a request with another ID in it, before
it looks at the token or the body. A client keeps the first ID that a configured URL returns, and sends it from then on. Discovery needs such a response,
so no advertised URL is used before the ID is known. A mismatch at an advertised URL counts as a refused connection, which the retry logic already
handles. A streamed import cannot be repeated, so it first checks a discovered node with `/healthz`.

**Rejected.**
- A body field: nodes of earlier releases refuse unknown fields, and ignore headers.
- An option that turns discovery off: users would learn of it only after the damage.
- Following a configured URL to its new cluster: one export, or one directory import, could then span two clusters.

**Costs.** About 35 bytes per request and response, and one round trip per streamed import to a discovered node. A long-running program needs a new client
after a restore. A node of an earlier release neither sends nor checks the header.

**Tests.** `ClusterPinTest`, `test_cluster_pin.py`, `HttpServerTest.refusesRequestThatNamesAnotherCluster`.
