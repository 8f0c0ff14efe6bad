# A late node is not a dead node

## Problem

The write path took lateness for failure. A relay that was silent for 100 ms was replaced, and after three of them the entry node wrote to all leaders itself. A leader that was late by 200 ms
had all replicas of each late range probed, and each probe compared every replica with every probed range. A part was resent after 1 s and 3 s in case it was lost. Each of these [fed an overload](reproducing-the-collapse.md#the-sequence).

## Changes

| Before | Now | Gain by itself |
|---|---|---|
| A timed resend | An inquiry on the part's own connection, which therefore arrives after it. The receiver answers only if it does not have the part | A part that is stalled for 5 s is proposed once instead of three times |
| A search for each late range | A ping per node, through the reads' `FailureDetector`. A search starts only if the node is silent | No `LeaderProbe` for a late part. Probes and routes were 41% of the message CPU in the collapse |
| A relay is replaced after 160 ms | After twice the recent latency, from 145 ms to 1.2 s. The arbiter passes that latency to entry nodes that have no samples | 1,088 instead of 472 updates/s in an overload of 32 nodes |
| Each part of a failed frame drew its own backoff | Backoffs are aligned, so the parts share a frame again | Not isolated. Before it, 25 admitted updates/s caused 715 frames/s to relays |
| The entry node took over what a relay could not write, and every part in the last tenth of its timeout | A second relay tries once. The entry node bypasses silent relays in at most two cells | An isolated entry node of 200 contacts under 100 nodes. Not compared |
| `listReports` compared all pairs | It looks up each range, and passes over the replicas once for the rest | Not measured |
| "No leader with a majority" after any disconnect, refusal or pending search | Only if a majority is silent for 1.5 s, or no replica that has answered follows a connected leader | The sudden start has no 503 |
| The transport passed every frame to Netty | Frames beyond 1 MiB stay in its queue, and are dropped there at their deadline | Not measured; the window keeps these queues short |

**None of this ends the collapse without [admission](update-admission.md).** With the queue disabled, goodput is still zero: once the relays' queues exceed 600 ms, they look silent.

## Options that lost

| Option | Result |
|---|---|
| A token bucket for resends | Not built. Each of 1,000 entry nodes would start with tokens for all its requests. A part now has one copy per silent relay, refusal or loss, and the window bounds the parts |
| Wait 600 ms for a relay only while updates queue for the window | The window is large after a warm-up, so a latency of 500 ms replaced 2,700 parts in 2 s. A paused relay would also fill the window, and so slow its own replacement |
| Take every latency as a sample | Not built. The replacement of a paused relay would raise the timeout for the next one. A request that a substitute has answered is no sample |
| Drop expired frames in the receiver's transport | Not built. Write frames share its frames with Raft's messages, which have no deadline. `WriteService` drops them instead, after decoding. It takes the lowest difference between the two clocks as their offset, and starts anew after 500 ms of drops, or a suspended machine would lose all its writes. The gain was not measured |

A leader that is cut off from its followers but still answers pings is now found only when it steps down after 1.4 s, or a count learns of its successor. That can be 0.7 s later than before.
