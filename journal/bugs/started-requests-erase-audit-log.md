# Requests that were forbidden after their first event rotated the audit log away

Found by an independent tester (a model), area `access`.

400 drops of foreign tags, with 1 MB of names each, wrote 621 MB in 8 s.

**Cause.** The [earlier fix](forbidden-requests-erase-audit-log.md) limited only refusals by role. A prefix, a readable prefix or a minimum size is checked by the handler, after the start event with all parameters. Permitted requests had no limit at all.

| Option | Verdict |
|---|---|
| Check the scope before the start event | Works for drops. An expression is known only after its expansion, and a minimum size only after a count |
| Cut the start event, and write all parameters with the outcome | A crash during an export would leave only the padding |
| Move a flooding token's events to a second file | The token floods, exports, and floods again |
| **Two token buckets per principal, checked before the start event** | Chosen |

**Fix.** A request that is forbidden late counts against the existing limit once per KiB of its parameters, and a token without that much room gets 429 before any event. All events of a token other than an admin's
also share 64 MiB and then 16 KiB/s, which bounds concurrent and permitted floods: rotating the ten files takes ten hours.

**Cost.** After its first 64 MiB on a node, such a token gets about 25 audited requests per second there. One that was forbidden a request of 1 MB waits 17 minutes for the next of that size.

**Tests.** `HttpServerTest.requestsThatAreForbiddenAfterTheirStartEventCannotFillTheAuditLog`, which failed before, and `AuditLimiterTest`. The tester's script now leaves 1.0 MB.
