# A budget for the clients' retries

## Problem

Both clients repeated a failed write until its timeout of 30 s, at least once per second, and the Java client keeps up to 4,096 calls. An overloaded cluster
therefore got thousands of retries per second on top of the new requests, and [did not recover](bugs/retries-sustain-overload.md) when those fell to 30% of its capacity.
Only hedges had a budget. Both clients already waited for `Retry-After`.

## Options

| Option | Verdict |
|---|---|
| Fail a call whose retry gets no token | Not built. An outage of a few seconds would fail all but 50 of the writes that the documentation promises to repeat |
| Wait for a token, and earn tokens only as a tenth of the successes | Not built. After an outage, 600 waiting calls of an otherwise idle client would need about 50 s |
| **Wait for a token, and return it if the retry succeeds** | Chosen. Only failed retries are waste. While the cluster is healthy, the backlog drains with 50 calls at a time |

Failed retries are now limited to 50, plus 10 per second, plus a tenth of the successes. The 10 per second keep a lone request or an import at its usual backoff.
A connection that cannot be opened costs the cluster nothing, so the next node is tried for free. So it is after the first three broken connections of a call.

The waiting calls are a backlog too: 4,096 of them would take 12 s to drain on a cluster with 350 spare requests per second. So at most 512 calls of the Java client wait after a 429,
and the others fail with it. A Python call occupies a thread, which bounds that backlog.

A retry of an update after 429 was delayed by `Retry-After` plus 10 to 20 ms at first, so the updates that were refused together returned together. It now adds up to a second, as for a query.

Its gain on real processes is in [the admission of updates](update-admission.md).
