# The black-box fault test

## Problem

The simulator runs the real protocol, but not the real sockets, files, HTTP server or client. A second test has to judge
real processes from outside. A general linearizability checker does not fit: a read is one version per range, not one for the
cluster, and two reads in a row may disagree about a write that is not acknowledged yet.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| Data model | A token per chunk, whose offset is the writer's version | A grow-only set cannot show a repeated or reordered request. A chunk is never split, so the checker needs no range bounds |
| Unknown outcomes | Token writers retry one sequence until it succeeds; set writers use fresh users and never retry | A retried save, drop or replace may apply late, which would make any later state legal |
| Network faults | A TCP proxy per node that holds bytes back | Firewall rules need root and affect the whole machine. Closing connections would tell the nodes about the cut. The proxy has to read the sender's name from the first frame, so it does not work with TLS |
| Slow disk | A preloaded library that delays fsync | A cgroup limit applies to the device that all nodes share |
| Lost disk | Isolate one peer, pause the other, then wipe the faulty node and reconnect the stale peer | With healthy peers a wiped node is repaired before it can do harm, and the test would pass with any code |

## Does it find bugs?

Six of the simulator's planted bugs, each for one pass over `isolate`, `empty_disk`, `old_disk`, `pause`, `lost_majority` and
`kill` (about a minute, seed 5).

| Planted bug | Violations | Among the first |
|---|---|---|
| `minority-read` | 100 | an acknowledged tag is unknown |
| `vote-from-old-disk` | 165 | the cluster does not recover; a wrong version |
| `attest-from-old-disk` | 21 | a stale version |
| `no-bounds-check-at-apply` | 338 | 72 tokens in 64 chunks |
| `no-stale-sequence-check` | 1,369 | a late duplicate is accepted |
| `unknown-reported-as-rejected` | 0 | missed. It needs an update that is in a leader's log when the coordinator gives up, which a minute did not produce |

SIGKILL keeps the page cache, so this test cannot see a missing fsync on one machine. That takes the simulator, or power loss
on real machines with `--url`.

## Runs on the product

| Run | Splits, moves | Checked reads | Violations |
|---|---|---|---|
| All 14 faults once, seed 1 | 60, 158 | 4,800 | 0 |
| `dimension_033`, 44 kills and pauses | 270, 736 | 29,050 | 0 |
| All 14 faults for 7 minutes | 72, 985 | 28,453 | 0 |
| No faults, 40 s | 93, 171 | 6,990 | 13 |

The 13 were refusals with 429. A page of user IDs reserved memory for its `limit`, 32 MB, although it held under 200 IDs, so a
node with a 512 MiB heap served only two at once. 3ed1e14 reserves by the size of the result.

At commit d9677d1, `dimension_033` went through 268 splits and 959 moves with 58 kills and pauses, and no violation. The same
without faults, 2,575 splits and moves, had one refusal: a page tried sizes of 4,096, 65,536 and a million in turn, so 67,000
IDs still reserved 36 MB. A page now reserves after the count that precedes it (59e1ab4), which also saves the smaller attempts.
The same seed then ran 271 splits and 2,499 moves with no failed request (f7b4368).

## The cost of the proxies

The benchmark under faults sends all traffic between nodes through the proxies, whose CPU the nodes then lack.

| Option | Result |
|---|---|
| Two virtual threads per connection | 3.5 cores at 500 counts/s (commit 64a5638) |
| Two Netty event loops that hold back flushes (chosen) | The whole benchmark process takes 1.5 to 1.6 cores at 1,000 counts/s, against 0.7 to 0.8 without proxies. Part of the gain is the write path, which now sends fewer frames |
| `tc` in a private network namespace | Free between faults, but the test kernel has no `netem`, so it could cut and not delay |
| Proxies for one node only | The hottest range's leader is not known at the start, and rerouting an open connection would close it, which starts elections |

The faults are as before: a cut holds back data and the end of a stream, and a delay stops reading while it holds a block.
