# A period for scattered updates

## Problem

A request of 5,000 scattered pairs becomes an entry in every range, most of them with 30 pairs. On `local` that is 21,000 runs, 12,000 frames and 1,600 batches of the log per second, each of which wakes a thread with cold caches.
Requests [share an entry](apply-runs.md) only if they reach the leader before the same flush, which at 100 requests a second they rarely do.

## Options

| Option | Verdict |
|---|---|
| Wait at the entry node | Each of nine gets 11 requests a second, so it has nothing to merge |
| [A longer pause of the log](update-cost.md#pacing-the-log) | A request pays it twice, at the leader and at the follower, and it merges neither entries nor runs |
| Hold an entry while the previous one is in flight | A commit takes about as long as the gap between two requests, so few would merge |
| **The leader holds the frames until the end of a period** | One wait, before all fixed costs |

The periods of all nodes follow the wall clock. With independent phases a request would wait for the latest of nine leaders, which is nearly a whole period, and a follower would sync once for each of its leaders. That alternative was not measured.

## Measurements

Three nodes and the generator on 8 cores of a busy host, TLS, 6.3 million reference users in 28 ranges, 500,000 pairs/s. The period changed every 10 s in one run, three times each. These runs did not check answers.

| Period, ms | Apply, cores | Event loops | Log | Update p50, ms |
|---|---|---|---|---|
| None | 1.16, 1.12, 1.08 | 0.66, 0.57, 0.53 | 0.23, 0.20, 0.19 | 33, 17, 18 |
| **20** | 1.00, 0.97, 1.08 | 0.47, 0.46, 0.48 | 0.13, 0.13, 0.14 | 30, 36, 49 |
| 40 | 0.95, 0.97, 1.00 | 0.41, 0.40, 0.39 | 0.09, 0.10, 0.10 | 47, 50, 61 |

Beside 800 counts/s the host became quieter all through the run, so only neighbors compare. In the order none, 20, 40, the count p99 was 215, 139, 116; then 126, 83, 86; then 69, 60, 33.
Counts did not pay for the longer runs. They may gain, since each run makes new counts wait for the running ones, but this does not show it.

## What it costs

Concurrent scattered updates take 15 to 20 ms longer. Two clients that each send one such request at a time get at most 50 a second each, so they need larger requests for the same rate.
One client alone, a write to one range, a large frame, and the frames of relays, which have waited already, are not delayed.
