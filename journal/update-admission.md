# Admitting updates by queue delay

## Problem

Updates were admitted by memory only, so an overload filled the relays, sockets and logs with seconds of work. Replies became late, [lateness caused more work](late-is-not-dead.md), and goodput
[fell to zero and stayed there](reproducing-the-collapse.md). Four requirements shaped the design:

1. 429 means that nothing was applied, so the decision must precede the first part. A relay or leader cannot make it: with 32 relays that each refuse a part, no request is complete.
2. An election, a burst or a slow disk must cause no 429.
3. A stalled or slow range must not affect the others.
4. On 1,000 nodes, an entry node sees one update in 10 s.

[Architecture](../docs/architecture.md#overload-of-updates) states the resulting rules.

## Method

*Cold* is `testkit/simulate overload 20:100:100`, and *warm* is `--cold-slowdown 1 2:100:200 10:100:2500 5:100:300`, both on 32 nodes unless noted. Each figure is one run of one seed.
The read path and the handover of leaderships changed during this work, and lowered the cold goodput by about a third, so compare figures only within a table.

## What each part gains

Each row disables one mechanism of the same build.

| Variant | Cold: updates/s in seconds 10 to 20 | Warm: updates/s at 2,500; then at 300 | Resent parts, warm | Cold on 300 nodes, seconds 10 to 15: updates/s; median connections |
|---|---|---|---|---|
| Everything | 64 | 1,088; all | 670 | 42; 32 |
| No admission, but the new dispatcher | **0** | **0; 0** | 4,962,000 | |
| Each entry node uses its own queue | 49, after 10 in the first 10 s | 1,245 at a p99 of 2.4 s; all | 3,600 | **0; 150** |
| Relays are replaced after a fixed 145 ms | 48 | **472; still 429s** | 253,000 | |

The arbiter costs a round trip and three small messages. In `testkit/simulate --load 48`, the update p50 rose from 24 to 28 ms and the p99 from 42 to 53 ms, of which admission is 3 ms on average; counts are unchanged.
A zone's loss gives the same update p99 as before, 1,071 against 1,109 ms. With a new node paused every second, it is 1,261 against 1,156 ms, since queued updates meet the next pause too.

## The window

| Rule | Result |
|---|---|
| Refuse while the oldest request is older than 300 ms | Not built. It refuses during every election, and five times the capacity builds 1.5 s of backlog before it reacts |
| Little's law: the work that was finished in the last 300 ms | **Failed.** Acknowledgements come in batches, and the window refills at the peak of the sum. That peak is at least the window itself, so it grew from 28 to 228 cold requests within 16 s, and the p99 reached 4.4 s |
| Each completion changes the window by its own queue delay | Chosen. The window stays at 30 to 50, with no resend |
| The same without the one additional request per round trip | The windows of four entry nodes did not converge. The smallest took the others' queue for the idle latency, grew, and pushed the next one down: a median of 1.1 s instead of under 1 s |

**The idle latency** separates a slow disk from a queue. With a minimum window of 16, cold nodes already queued for 600 ms at "idle", and the cluster collapsed as before; the minimum is now 4.
It counts up to 400 ms. A limit of 1 s, for nodes that counts have saturated, raised the worst seed's goodput from 10, 18 and 50 to 16, 23 and 46 per 10 s, and doubled the p99 of counts and updates, so it was reverted.
The price is that updates get 429 if the cluster needs over 700 ms for them even without load, and more arrive than about 6 per arbiter or entry node and second.

**Faults are no samples.** An update that waited for an election or a substitute says nothing about the load. Nor does a pause of the queue's own node: a paused arbiter at first saw 2 s of waiting, and refused 77 of 511 updates.

## Isolation

One window per range would be exact, but narrow updates over 400 ranges would get 400 minimum windows. So there is one window, which late updates leave, and which updates of other ranges bypass.
In `UpdateAdmissionTest`, 500 updates/s to a stalled, slow or saturated range delay no other update by more than 100 ms.

Narrow updates at first used the entry node's queue, on the guess that they are too cheap to matter. That was wrong. With `--nodes 100 --pairs 6` and cold code:

| Change | Offered | Updates/s, by window |
|---|---|---|
| The entry node's queue | 2,000 | 5, 4, 11, 1, 1, 0 |
| One arbiter per cell | 2,000 | 58, 58, 79, 100, 155, 181 |
| The same | 500 | 74, 88, 139 |
| A late update blocks all ranges behind a node whose pings are late | 500 | 149, 159, 292, 400 |

The count p99 of that last run is still 4 to 5 s for 12 s, and about 1% of the updates time out instead of getting 429.

## Real processes

Three nodes on two cores, and the Java client with [its retries](client-retry-budget.md) on six others; 5,000 pairs per request. The release served 3% of its capacity at five times that, and did not recover.

| Offered requests/s | 650 | 800 | 1,400 | 3,000 | Then 200 |
|---|---|---|---|---|---|
| Goodput | 647 | 732 | 802 | 866 | All, at a p99 of 14 ms from the sixth second on |
| Cores for HTTP; for parsing | 0.13; 0.31 | 0.12; 0.33 | 0.15; 0.39 | 0.23; 0.36 | |

The rows are in order of time, and the compiler still took 0.3 to 0.15 cores, which is why goodput rises. Parsing 3,000 requests would take 1.4 cores, so large bodies are refused unparsed.
That cannot tell ranges apart. It is therefore off while blocked ranges are the only cause, or updates that bypass the window are fast; the first large update of another range can still be refused.

A second run first measured 391 requests/s in a ramp, and then served 488 at twice and 503 at five times that. Five seconds after each overload, the p99 was 36 and 26 ms, with no error.
The clients' budget and the nodes' admission were not measured separately.

### 32 processes with relays

They shared seven cores, with heaps of 128 MiB, no warm-up and 34 ranges. The Java client sent 20 counts/s, and updates of 500 pairs. This is one run, and the release was not run beside it.

| Phase | Updates/s | Counts |
|---|---|---|
| 200 updates/s, right after the load; five windows of 10 s | 0, 3, 11, 8, 20 | Nearly all time out for 20 s; none fails after 40 s |
| After 27 s more at that rate: 3,000 updates/s for 30 s | 135, 98, 141; only 429 | None fails; p99 1 s |
| Then 100 updates/s | No failure after 5 s; p99 0.6 to 0.9 s | p99 0.4 to 0.6 s |

An import of 1.4 million pairs succeeded during the overload, in 16 s. The median node had 34 to 38 connections, and under 10,000 parts were resent in all. So the cluster recovers under load,
but 32 cold JVMs on seven cores serve almost nothing for the first half minute. I guess that their compilers take the cores; it was not profiled.

## Not covered

Imports and Kafka consumers bypass the queue, because they wait for their batches. Hundreds of consumers that start together on a cold cluster resemble the row with one queue per entry node; that was not run.
