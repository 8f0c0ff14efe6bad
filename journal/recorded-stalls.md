# Recorded stalls, repeated

A developer (a model) repeated six cases that earlier entries had left open, on five or six cores of a shared machine.

| Case | Result |
|---|---|
| First load of 990 nodes | Showed in the simulator, for [a new cause](bugs/routes-without-addresses.md), which is fixed |
| Collapse under expensive counts | Showed in the simulator, and is [mostly fixed](bugs/expensive-counts-collapse.md) |
| Both drains of a promise check returned 504 | No defect: the check sends `timeout_ms` 300, so that it can kill a node during the drain. On five real nodes with 21 ranges, three such drains gave 504. Repeated after a kill of another node, they ended in 1.2 to 4.2 s with exact counts |
| A first overload above 1 s | Not in `testkit/simulate --load N --scenarios OVERLOADING_CLIENT`: the first client's p99 was 235 ms on 9 nodes and 414 on 36, without a failure. The simulator lacks the suspected cause, the JIT compiler, so this needs the `overload` scenario on an idle machine |
| Stalled uploads | Still show; see below |
| The soak | See below |

## Stalled uploads

One real node, beside four imports that stalled after 200 kB. A first attempt seemed to pass; its stalled requests had a made-up `Host` header, and held no permit.

| Heap | Request | Result |
|---|---|---|
| 512 MiB | An import of 100,000 IDs; an update | 200; 200 |
| 512 MiB | An import of 1.04 GiB | 429 after its timeout |
| 192 MiB | An import of 100,000 IDs | 429 after its timeout |
| 512 MiB | An update beside the same client's JSON body of 60 MiB that stalled at its end | 429 at once. A count succeeded |

No refusal applies anything. I changed nothing: ending a silent upload would fail a slow pipe that cannot be repeated, in favour of a request that can. Receiving every body into a file on a small heap would leave its client
without progress for the whole import. `ImportAdmissionTest` got two cases that were expected to fail. Later fixes cover [the imports](bugs/stalled-uploads-block-imports.md) and [the JSON body](bugs/stalled-json-body-blocks-updates.md).

## The soak

`soak.py` ran as documented on 2^23 hashed IDs, with three nodes of 512 MiB. They shared six cores with the client; the recorded hour had twelve for the nodes alone. The load took 463 s.
Every run offered 200 counts/s. An aborted run leaves no answers to check, but the client of the daily tags reported no violation in any.

| Commit | Updates/s | Outcome |
|---|---|---|
| fa90885 | 500,000 | Saturated from the start at about 380,000. Aborted after 90 s, when a save had failed for 60 s |
| fa90885 | 200,000 | Aborted in the same way in minute 7, while other programs took two cores. It showed [a flood of repeated appends](bugs/dropped-appends-repeated.md) |
| fa90885 | 200,000 | Kept the rates for 29 minutes with 2.5 to 3.5 cores, apart from failed attempts in its first 30 s and a few bursts of refused counts. Then it was aborted in the same way, with 5.3 cores in use |
| 7255c20, with the smaller send window | 200,000 | Kept the rates for 21 minutes, up to 780 million pairs in 16 ranges, apart from one short burst of failed attempts. Aborted in the same way after other programs took two to three cores and the leaders changed |

In the third run, a listing of all tags, a split and compactions of 35 to 56 s fell into one minute. Unsaved entries reached their limit, and one node fell behind and needed 527 MB of snapshots.
A save, which otherwise took 0.5 s, passed its timeout of 5 s and started over eleven times. The leader's log grew three times as fast as before. Before that, a node's resident set stayed between 2.2 and 3.4 GB, with about 45 threads.

In the fourth, the replication lane carried 1.2 GB in 30 s of overload instead of 5.6. But refused parts were retried 4,500 times a second, and one node logged 1.1 GB in a minute, over five times the usual; I did not find out why.
No run ended, so no count of the reference workload was checked.

**Not fixed:** once three nodes lack the cores for such a peak, repeated saves, resent updates and snapshots keep the overload going. A later fix covers [the resends of pending updates](bugs/retries-sustain-overload.md).

A fifth run, at 003cfac3, had twelve cores and the full 500,000 updates/s, and passed ([figures](../docs/fault-testing.md#the-soak-test)). Its nodes used 3.5 cores on average, and grew to 1.28 billion pairs in 20 ranges.
The daily tags had 19,303 checks without a violation, after 301,980 deletions. So the recorded failure from minute 36 on no longer shows on a machine of its size. Six cores were not tried again.
