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
That at first could not tell ranges apart, so the first large update of a healthy range could get 429. Now the node reads only the first user ID of the body, and refuses if a running update has its range.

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

## Refusing sooner

A queue cannot tell an overload from an election by its length, which is why it waited 2 s.

| Rule | Result |
|---|---|
| Refuse when the predicted wait exceeds 1 s | Not built. While a slow node still leads, the throughput is a tenth, and the prediction ten times too long |
| **The queue grows by half of the throughput for two periods of 240 ms, and the throughput has not fallen** | Chosen (`QueueTrend`). In *warm*, the update p99 of the first 5 s of the overload fell from 2,145 to 637 ms, at a goodput of 1,030 and 1,059. In *cold*, that of seconds 5 to 10 fell from 2,464 to 947 ms |

Those two builds also differ in the [handover of busy nodes](degraded-machines.md), and in other work. At 25 requests/s per entry node the periods are too noisy, and the rule of 2 s decides as before.

## The queue in the sockets

On real processes that changed little, since the backlog was not in this queue. I sent a probe of 5,000 pairs on a new connection 20 times a second, beside the Java client at five times the capacity,
on three nodes that share two cores. Each row is one run, on a host that withheld 0 to 22% of the time, so the goodput is not comparable between rows.

| Build | The probe's latency | Goodput |
|---|---|---|
| Unparsed refusals only if every range is saturated | 6 to 14 s, also for a 429. Counts of the same client timed out for 25 s | About 100% |
| The length of the HTTP thread's batch counts as a wait; 512 accepts per batch instead of 16 | 2 to 15 s, with 900 connections in the accept queue | About 100% |
| The limit for that wait is 100 ms whenever the admission queue is full | 0.1 to 3.9 s, in waves | **60 to 85%**, beside a profiler |
| **And the HTTP threads have a niceness of -5** | From the sixth second on, a median 429 of 4 ms, and successes of 0.7 to 1 s | 57% in the first 4 s, then 83% and 110% |

At twice the capacity, the last build served 108 to 121%, and refused in 1 to 11 ms from the third second on. The capacity is that of the minute before, and rises as code is compiled. Five seconds after each overload the p99 was under 50 ms.

- **The HTTP thread had a fair share,** 0.08 cores per node, and a refusal cost it about 200 µs of cold code, spread over Netty, the response and the kernel. So it could not refuse as fast as requests came.
- **My first guess was that the batches were short.** They were not: the limit of 100 ms applied only after an unparsed refusal, and I infer that those had stopped because one range got no updates.
- **Refusing by the socket delay alone wastes capacity,** because a long batch refuses everything and the workers then idle. The priority needs `RLIMIT_NICE`, as the event loop's does; without it, the third row applies.
- The first three seconds of a fivefold overload still have refusals after 1 to 2 s. The client opens a thousand connections then, and the path of a refusal is not compiled.

With the final build and a quiet host, a ramp measured 1.7 million pairs/s. The three windows of 10 s at five times that served 96, 109 and 147%, and the p99 was 40 ms five seconds later.

## Streams and imports

A Kafka consumer that catches up fills any capacity. When it bypassed the queue, its backlog was in the logs, where all updates waited behind it. Treating it as an ordinary update would instead make the queue overloaded, and refuse the others.
So it has a second queue. In `UpdateAdmissionTest`, 1,000 partitions that catch up leave other updates under 1 s, and the range stays busy. This was not measured on real processes.

The batches of an import take up to seconds, so in the window they would count as late and block their ranges for updates. They have a gate of their own, and an import keeps one batch in flight while the queue is full.
A node-wide limit of one batch was rejected on paper: 32 imports would wait for their turn until their timeouts.
