# A `count` token could erase the audit log

Found by an independent tester (a model), area `limits`.

100 forbidden requests, each padded to 8 MB, rotated all ten files in 14 s.

**Cause.** The event of a forbidden request held all its parameters, and nothing limited the number of such events.

**Fix.** Their parameters are cut at 1,024 characters. That alone would only have raised the effort to 500,000 requests, a few minutes. So each token may
also have 1,000 such events at once and one per second, per node. Beyond that the request gets 429, as when the log cannot be written, so every 403 is still recorded.
A token that floods at that rate needs days to rotate the log.

Events of permitted requests stay complete, since padding could hide an export. A token with `export` or `write` can still rotate the log by using its rights; docs/security.md says to ship it elsewhere.

**Test.** `HttpServerTest.forbiddenRequestsCannotFillTheAuditLog`.
