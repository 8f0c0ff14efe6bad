# A retried count waits for the apply backlog of a prefix replace

Since [intervals of tags](../tag-intervals.md#known-issues), only `Resolve` visits every tag.

**Found by** the developer (a model) who examined [the staged copies of a prefix replace](staged-copies-not-charged.md).

**How it shows.** During a replace of a prefix with many tags, a few counts of another tag take seconds, or time out. No answer was wrong.
The table has the slowest count of each run, with three nodes on four cores of a busy machine, and 32 ranges. In the runs with pauses, `SIGSTOP` stopped the leader of most ranges for 150 ms of every 1.15 s.

| Tags of the prefix | Heap | Pauses | 71e2de12 | 69a9d54 | The attempt below |
|---|---|---|---|---|---|
| 100,000 | 256 MiB | No | 3.2 s, 3.6 s | | |
| 60,000 | 256 MiB | No | 0.15 s, 4.9 s | 0.17 s, 2.0 s, 2.5 s | |
| 60,000 | 1 GiB | No | 0.05 s | | |
| 60,000 | 1 GiB | Yes | 3.4 s, 3.5 s, 4.6 s | 3.5 s | 0.7 s, 0.7 s, 1.2 s |
| 20,000 | 1 GiB | Yes | 1.2 s | | |
| 4,000 | 1 GiB | Yes | 0.04 s | | |

A second cluster shared the cores in the slow runs of the second row. With 256 MiB, the nodes had full garbage collections of up to 0.4 s.

**Cause.** `Stage` and `Resolve` each visit every tag of the prefix in every range. That is linear, and runs on the write workers: about 5 s of CPU per node for 60,000 tags in 32 ranges.
So the last range applies a committed step seconds late. A count normally does not notice, since rule L lets the leader evaluate the version before.

1. After a short pause of the leader, a round starts on a follower. That must apply all committed entries first, and `ViewWaiters` gives up after 1 s.
2. The round then asks the leader, with `Request.Target.isRetry`. That flag makes a leader wait for its commit index too, in case rule L has failed. `Round` sets it in every pass but the first, also if no leader has evaluated yet.
3. From then on every replica waits, until one of them has worked off its backlog. The slow-query log shows the time as `dispatch` and `freshness`.

Any long queue of committed entries should have that effect; only the replace was measured.

**Test.** `ApplyBacklogTest.countAfterAShortPauseOfTheLeaderAwaitsNoWriteTask` failed: the count needed 7 tasks of the write workers. Without the pause it needed none.

**Wrong guesses.** A stall of the event loop: its largest item in the profile was `RangeContent.purgeDroppedKeys`, with about 0.35 s per node in total at 100,000 tags. Only the busy machine: the same pauses cost 0.04 s with 4,000 tags.

**An attempt, not committed.** `Round.addTargets` set `isRetry` only after a leader's evaluation had failed the read rules:
`getCandidates(read).stream().anyMatch(tile -> tile.evaluation().leaderTerm() > 0)`. The test passed, as did `CountsUnderFaultsTest` and `CutLinksTest`.
`ReadRules` still decides what is fresh, so the flag affects only progress. But four counts of one run still took over 1 s, probably the wait of step 1.
It also changes the retries of every read under every fault, and had no fault test on real processes.

**The fix.** A retry sets the flag for every node but the presumed leader, and for that one once it has been asked to evaluate. Unlike the attempt, this also makes progress if the route is stale and that node is a restarted follower.
A follower declines at once while it applies long entries, or they wait for a worker. The test and the simulator pass; the table above was not measured again.
