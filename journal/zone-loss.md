# The loss of a zone

## Problem

On 200 machines at 1,300 counts/s, the first cut of a zone failed 67% of the counts, and later cuts had a p99 of 2.0 and 2.4 s
([scale-runs.md](scale-runs.md)). The remaining machines had enough CPU. With 300 connections, throughput is 300 divided by the latency,
so one late cell builds a backlog, and anything that reacts to lateness with more work keeps it.

The method was CPU time and run-queue wait per thread from `/proc`, two to ten times a second, and the debug log of `Round`. Rehearsals used 36
or 45 machines with the same data per node. Their answers were not checked.

## Reactions that added load

| Reaction | Its size on 200 nodes | Change |
|---|---|---|
| The client probed each suspected node with a count, once a second | Up to 1,200 counts/s for one suspected zone and 18 clients, by arithmetic | Probes are limited to 5% of the requests |
| Callers probed a late delegate every 25 ms, and a late relay every 35 ms | See the next table | The gap is half of the request's age |
| A delegate that was 200 ms beyond four times the usual latency was hedged with a token | A root earned tokens for 14 cells, so it could repeat 70% of one cell's batches. In the log, a slow cell's second aggregator ran half as many slow rounds as its first | 1 s instead of 200 ms. One slow probe no longer repeats old requests |
| An entry node sent a write to its relay again after 1 s | Each part that waited for an election | 2 s |
| A relay checked each waiting part every 35 ms, and dispatched it again every 64 ms | Thousands of parts | Every 140 ms, and once when the leader is found |

Only the probes of delegates and relays have a figure of their own. `ZoneLossTest` with `-Dnodes=201`, for each of the three zones, counted
over the requests of the first 2 s:

| | Before | After |
|---|---|---|
| Probes that the busiest node receives | 1,389, 2,014, 1,714 | 167, 201, 167 |
| All probes between surviving nodes | 17,438, 22,912, 21,208 | 5,284, 5,520, 5,451 |
| Delegates that had served no request before | 0, 14, 1 | 0, 0, 0 |
| Longest count, simulated ms | 29, 139, 92 | 71, 130, 71 |

The first limit on the client's probes made `OrthantClientTest` fail. When all nodes are suspected and all calls are blocked, no request earns a
token. In that state the client now gets five tokens per second.

## Substitutes

A new aggregator's compiler took 0.4 to 0.6 of its two cores, in one case for 15 s. A sender now copies up to one job in a hundred to the first
substitute and ignores the result. In the next rehearsal the substitute's compiler took 0.17 cores from the fourth second on, where the three
earlier ones had taken up to 0.45. Sending it real batches instead was not built, since their counts would wait for a colder node.

`CellRole` rotates the roles' zone with the cell. I first also gave each role of a cell another zone, to spread the replacements. That was wrong.
After a cut, some ranges had only the aggregator and the relay left, whose workers got 0.2 to 0.5 cores each, and rounds took 1.4 s. The roles of
a cell now share a zone, so every range keeps a replica without one.

When the zone returned, its nodes took their roles back while they were still catching up and compiling, and counts took up to 1 s on 36 machines.
With a delay of 15 s that was 0.3 s in one rehearsal and 0.6 s in another. On 200 machines the return still costs 0.6 to 1 s.

[backlogs.md](backlogs.md) has the changes that route evaluations around a slow node.

## Results

One run per row, on different machines each time. The rehearsals ran at different rates and each combined several changes.

| Machines, counts/s | Version | Count p99 of the measurement with the first cut, ms |
|---|---|---|
| 36, 1,300 | Before | 854 |
| 36, 1,500 | Fewer probes, warm substitutes | 841 |
| 36, 1,600 | And routing around slow nodes | 816 |
| 45, 1,600 | And the roles in one zone | 543 |

| 200 machines, count p99 in ms | Before | fa14a2d | 6bb1067 |
|---|---|---|---|
| First cut, zone b, 1,300 counts/s | 67% failed | 2,467 | 936 |
| Zone a, 1,300 counts/s | 2,432 | 809 | 2,747 |
| Zone c, 1,300 counts/s | | | 568 |
| Zone b again | 2,048 at 1,300 counts/s | | 922 at 2,000 counts/s |
| An import, 2,000 counts/s | 2,735 | 201 | 171 |
| 3,000 counts/s without a fault | 242 to 1,997 | 1,776 | 182 |

Commit fa14a2d had the roles in different zones and the early hedge of delegates, and ran with the debug log. 6bb1067 also pins its workers
([bursts.md](bursts.md)). Nothing was changed for imports themselves before fa14a2d. The client's probes are the likely cause of the old figure, but the
old import also ran longer and split 60 ranges, against at most five now.

## A cut in stages

In the cut with a p99 of 2,747 ms, TCP retransmissions show that 45 nodes of zone b lost zone a 1.5 s after all others did. For that time almost no
count finished, and the machines were idle. The likely cause is that delegates in zone a still answered those nodes' probes while they could not reach
their own peers. Such a delegate was hedged only after over 1 s, so the longer delay above probably made this case worse.

`StalledDelegateTest` reproduces it: two thirds of one zone, the late nodes, still reach the lost zone, and 600 counts enter at the two other zones
within 1.5 s. The cut lasts until the counts have ended, so many also failed with `range_unavailable` although their entry node could reach every majority.

| Option | Verdict |
|---|---|
| A delegate that finds most of its peers silent refuses | Not built. In that cut, 44% were silent: one zone and a third of another |
| A delegate that lacks the majority of a range refuses | Not built. It cannot tell a cut from a lost majority, and each substitute would start the 1.5 s until the error again |
| It stops answering probes | Not built. Its breakdowns and exports of other ranges would be restarted |
| **It sends a stall notice and keeps working** | Chosen |

An aggregator sends the notice when a majority of some range has been silent for 250 ms. The caller then also asks a delegate in another zone, and takes
the first result. If that one stalls too, the majority is probably lost, and the caller waits. A root sends the notice when a slice has no working
aggregator in two zones. Slow workers or the loss of one zone meet neither condition. The notice was a reply with a negative call ID, which older nodes
ignored, until messages became [extensible](extensible-messages.md).

Simulated, 48 nodes, one seed. The orders z0, z2 and z2, z0 had no count above 62 ms, before or after.

| Lost zone, late zone | Failed counts, before | After | p90 and maximum in ms, before | After |
|---|---|---|---|---|
| z0, z1 | 499 | 0 | 1,168, 1,297 | 140, 287 |
| z1, z0 | 165 | 0 | 1,045, 1,106 | 97, 531 |
| z1, z2 | 121 | 0 | 1,061, 1,227 | 78, 358 |
| z2, z1 | 510 | 0 | 1,163, 1,286 | 127, 274 |

With `-Dnodes=201` no count failed and the longest took 401 ms; the old code was not run at that size. None of this was repeated on real machines.

A majority that is really lost gives the same error as early as before, and the second delegate costs 13 to 25% more frames:

| Lost | Longest time to the error in ms, before | After | Read frames, before | After |
|---|---|---|---|---|
| Two replicas of a range | 1,513 | 1,512 | 4,426 | 5,023 |
| A zone and one more node | 1,597 | 1,597 | 1,912 | 2,361 |
| Two zones | 2,943 | 2,943 | 2,656 | 3,323 |

Callers do not remember a notice, so each count tries the usual delegate first while the cut lasts. Relays of writes send no notice.

## The time of a repair

On the small machines of [warm-start.md](warm-start.md), a zone was cut off until none of about 61 ranges had a replica there. Each time includes about 31 s until the
nodes are declared dead. Each row is one run on hosts whose speed drifted, so no single change has a proved gain. No request failed.

| Version | Seconds | Count p99 of the worst 10 s, ms |
|---|---|---|
| The release, 9f7d320 | 48 | 527 |
| Four moves at a time, one per leader (the first run's answers were not checked) | 117, 90 | 295, 406 |
| Eight at a time, two per node | 83 | 362 |
| Eight at a time, two per leader, one per receiver; no charge for the bytes sent | 94 | 531 |
| And three groups per node | 106 | 291 |
| And chunks read outside the leader's budget, and no compaction before a snapshot | 91 | 322 |
| **The same with that compaction (218c51d)** | 75 | 352 |

I expected twice the moves to halve the time. But fetching a range of 45 MB then took up to 4 s, probably because both ends obey the background budget, which is
as low as 0.2 cores there. The copying still takes 2.6 times as long as in the release, which has no such budget. Every move also needs a checkpoint at the leader, since an
image must name its recipient. Without its compaction, small ranges kept a delta file per move, which the simulator's check for leaked files found.
