# A stalled disk delayed audited requests without limit

Found by an independent tester (a model), area `core`.

A node with a frozen file system answered no save, drop, deletion, page or export. When the disk resumed, a drop with `timeout_ms=1000` ran, and erased a tag that had been loaded 15 s later.

**Cause.** The request's thread wrote the first audit event, and its timeout began only afterwards. The response waited for the second event in the same way.

**Fix.** One thread writes the events. A request waits for its first one a quarter of `timeout_ms`, between 0.5 and 2 s, and then gets 429 without having started, so clients go to another node.
A response waits 0.5 s for the second event, which stays queued.

**Cost.** A handover between threads per event. A response can now precede its second event on a slow disk.

**Test.** `HttpServerTest.refusesAuditedRequestWhileTheLogIsStalled`.
