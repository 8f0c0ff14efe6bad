# Earlier measurements on 12 and 200 machines

This was the page [docs/scale.md](../docs/scale.md) of release 0.3.0 and the runs before it.

The `full` profile has 400 million users, 60,000 tags and 20.3 billion pairs, 38 GB per copy. 500,000 updates/s run in every row
that names no other rate. [performance.md](../docs/performance.md) has the figures for one machine.

12 large machines answer 3,000 counts/s with a p99 of 251 ms. 200 small ones answer 1,000 with 120 ms, but only 2,800 through 300 connections. On the 200, the p99 stays under 1 s when one of them fails and during a bulk
import, and did so in three of four cuts of a zone. **It exceeded 1 s in a cut that took effect in stages, and when 300 exports started on
nodes that had served none yet. They collapse at 3 million updates/s. The only first load onto 990 machines failed.**

## 12 large machines

The `compact` profile puts this data on 12 virtual machines of 8 AMD EPYC cores and 32 GiB in three zones, with 8 GiB heaps, no TLS and the
[tunnelled network](#setup). The host took 2 to 9 of the 96 cores, and the machines' speeds differed by up to a factor of 2.

```sh
deploy/cluster hosts.txt load --profile full --import-threads 4    # from all nodes and one further machine
deploy/cluster hosts.txt run a.json --defer-check --counts-per-second 1000,1000,100,0 --duration 30,30,20,20
deploy/cluster hosts.txt run b.json --defer-check --counts-per-second 2500,3000,4000 --connections 3000 --duration 20 --warm-up 5
deploy/cluster hosts.txt run c.json --defer-check --counts-per-second 100 --updates-per-second 3e6,4e6 --duration 15 --warm-up 3
bin/orthant bench check a.json
```

A build just before commit 829029f ran once, between two runs of release 0.1.0 on the same machines. Its first run began as soon as the load ended, while
the release first got a ramp of 60 s. Latencies are p50 / p99 in milliseconds. No request failed in a row that has one.

| | This version | 0.1.0, first run | 0.1.0, second run |
|---|---|---|---|
| First load, s | 98 | 327 | 540 |
| Counts at 100/s | 21 / 62 | 15 / 37 | 20 / 51 |
| Counts at 1,000/s, twice | 42 / 90, 44 / 109 | 46 / 104, 46 / 129 | 68 / 178, 72 / 198 |
| Counts at 2,500/s | 102 / 178 | saturated | saturated |
| Counts at 3,000/s | 155 / 251 | | |
| Highest counts/s, with up to 3,000 in flight | **3,082** | 1,779 | 1,661 |
| The same with 300 in flight | 2,216 | 1,591 | |
| Updates beside 1,000 counts/s | 52 / 103, 58 / 134 | 81 / 148, 85 / 175 | 117 / 258, 134 / 272 |
| Updates alone | 41 / 113 | 28 / 106 | 38 / 78 |
| Cores for updates alone | 7.2 | 8.9 | 9.0 |
| Highest updates/s, in millions | 3.1 | 2.9 | 2.8 |

All 317,889 answers in `a.json` and `b.json` were checked, with the final tag sizes, and so was the release's first `a.json`. None was wrong. The other runs were not checked.

The goals of twice the release's counts/s and of 10 million updates/s are missed. Evaluation limits the counts, and each node's one event loop the updates.

| Cores of the 96 | Updates alone | 1,000 counts/s | Saturated | 0.1.0, saturated |
|---|---|---|---|---|
| Evaluation | 0 | 34.9 | 73.7 | 69.5 |
| Event loops, which also apply the updates | 4.5 | 5.8 | 6.5 | 7.5 |
| Log, checkpoints and other workers | 2.1 | 1.9 | 2.1 | 2.8 |
| Garbage collection and compilation | 0.6 | 1.6 | 2.1 | 2.6 |
| HTTP | 0.1 | 0.5 | 1.0 | 1.0 |
| Outside the nodes, including the network tunnel | 4.3 | 3.7 | 4.3 | 5.7 |
| Taken by the host | 6.4 | 7.6 | 2.1 | 1.9 |
| Idle | 78.4 | 39.3 | 4.1 | 4.7 |

At saturation, 110 counts share a pass over a range, and a count takes 24 ms of evaluation, about 60% of it in loops over bitsets. A prototype that only
loads the operands of such passes takes 6 to 13 ms. From 1,000 counts/s on, the busiest node uses at most 1.16 times the median's CPU.
[The journal](compact-profile.md) has the gain of each change.

## 200 machines with TLS

One run of release 0.3.0 on [these machines](#setup), with TLS, tokens, 2 GiB heaps and 8 machines for the load. Each rate started at once.
[The journal](where-the-time-goes.md) has the commands, the hardware's limit and where the time goes. Answers were checked, except in the rows marked †; none was wrong.

| Load | Count p50 | Count p99 | Update p99 | Failed requests |
|---|---|---|---|---|
| 1,000 counts/s, the first 20 s after the load | 54 | 605 | 340 | none |
| 1,000 counts/s | 46 | 120 | 179 | none |
| The same during a node's pause of 2 s | 53 | 117 | 1,081 | none |
| The same in the 15 s from the cut of a zone | 85 | 927 | 1,648 | none |
| 3,000 counts/s, of which 300 connections carried 2,801 | 1,776 | 2,860 | 477 | none |
| 6,000 counts/s, of which 3,000 connections carried 4,505 † | 3,706 | failed | 1,384 | 2% of the counts |
| 1,000 counts/s and 3 million updates/s † | failed | failed | failed | 68% of the counts, 79% of the updates |

## 200 machines with replica groups

One run of commit 58b6e44 without commit 3c163fe, with 2 GiB heaps and every answer checked. The later sections predate
[replica groups](../docs/operations.md#replica-groups). The first load took 101 s.

```sh
deploy/cluster hosts.txt load --profile full
deploy/cluster hosts.txt run result.json --counts-per-second 1000 --duration 270 --defer-check
bin/orthant bench check result.json
```

| 1,000 counts/s | Count p50, ms | Count p99, ms | Update p99, ms |
|---|---|---|---|
| Steady | 43 | 135 | 132 |
| The 16 s after a zone is cut off | 49 | 711 | 1,512 |
| That zone's repair, which took 162 s | 49 | 345 | 272 |

[The journal](replica-groups.md) has the other runs, including a zone's loss with a p99 of 2.4 s.

## Setup

| | |
|---|---|
| Nodes | 200 virtual machines of 2 AMD EPYC cores and 8 GiB in three zones. Their speeds differ by up to a factor of 2 |
| Settings | 3 GiB of heap, 1.5 GiB of tag cache, no TLS, and the settings for small machines in [deployment.md](../docs/deployment.md) |
| Network | Tunnelled in software on the nodes' own cores, with a round trip of 2 ms. A real network should cost less per message |
| Load | 12 machines of 8 cores, or 18 for commits other than 6bb1067, with 300 connections in all |

```sh
deploy/cluster hosts.txt load --profile full
deploy/cluster hosts.txt run result.json --counts-per-second 30,200,600,1000,2000,2500,3000 \
    --updates-per-second 5e4,2e5,5e5 --warm-up 0.5 --duration 10,10,12,25,55,15
```

Give a client the URLs of many nodes: it uses other nodes only when those fail.

Latencies are in milliseconds. Unless a section or row names another commit, the figures are from one run of commit 6bb1067 with 802
ranges. None of its requests failed. All 598,553 answers were checked, and the size of every tag after the last update; none was wrong. The
other commits' answers were checked too, except in rows marked †.

## Steady state

Each row is one measurement, too short for a compaction of every range. The last two ran four minutes later, on better compiled code.
3,000 counts/s is near saturation: commit fa14a2d, on other machines, answered only 2,729.

| Counts/s | Seconds | Count p50 | Count p99 | Update p50 | Update p99 | Cores used |
|---|---|---|---|---|---|---|
| 1,000 | 25 | 58 | 148 | 98 | 315 | 119 |
| 2,000 | 36 | 66 | 202 | 111 | 332 | 162 |
| 2,500 | 15 | 65 | 152 | 95 | 322 | 177 |
| 3,000 | 15 | 68 | 182 | 90 | 285 | 208 |

The goal of a p99 of 50 ms is missed for counts and for updates. [The journal](scale-runs.md) has the CPU profile. Count
latency peaks every 2 s, when the network tunnel and the guest agent do periodic work on all machines at once.

The busiest node uses 1.3 times the CPU of the median one at each of these rates. At 2,000 counts/s it uses 1.2 times the heap and
sends 11 times as much.

![CPU, heap and traffic of each node against the median](../docs/images/full-nodes.png)

## Node count

Both clusters hold 2 million users per node, so equal counts/s mean linear scaling. The 36 nodes ran commit 13c482e with 150,000
updates/s and 2 GiB heaps, and the 200 ran commit 154c432.

![Count latency and throughput on 36 and 200 nodes](../docs/images/scale-nodes.png)

## Saturation

Commit 32b81ac, with about 1,100 ranges. Commit 6bb1067 was not run above 3,000 counts/s.

| Counts/s | Updates/s | Result |
|---|---|---|
| 3,000 † | 500,000 | 2,610 counts/s answered; p99 1,997 |
| 6,000 † | 500,000 | 2,648 counts/s answered; the excess waited for one of the 300 connections |
| 300 | 1 million | update p99 225 |
| 300 | 1.5 million | update p99 320 |
| 300 † | 5 million | 2.0 million updates/s acknowledged; count p99 136 |

## Faults of one node, splits and moves

Commit 154c432, one run at 2,000 counts/s. No request failed. Unless a row names another node, the fault hits a leader of the newest
IDs, which get the most writes.

![Latency of counts and updates through pauses, a kill, a network cut, a slow disk, a slow network, splits, moves and the loss of a machine](../docs/images/full-faults.png)

| Requests that start during | Count p99 | Count max | Update max |
|---|---|---|---|
| A pause of 2 s | 228 | 286 | 1,095 |
| A pause of the only URL of one client | 113 | 239 | 989 |
| A pause of an aggregator | 258 | 484 | 987 |
| A pause of a root of the aggregators | 193 | 364 | 992 |
| A kill | 240 | 326 | 348 |
| That node's restart | 212 | 323 | 483 |
| A network cut | 243 | 429 | 1,383 |
| A disk limited to 40 operations/s | 156 | 198 | 334 |
| A network delay of 100 to 200 ms | 164 | 231 | 857 |
| Eight splits | 360 | 529 | 953 |
| Eight moves | 146 | 233 | 314 |
| The loss of an aggregator's machine, until its repair | 223 | 358 | 1,442 |

With commit 6bb1067, a pause of an aggregator gave a count p99 of 195 and a maximum of 393, and a pause of a root 228 and 455.

| Event | Result |
|---|---|
| First load | 67 s, or 302 million pairs/s, into 802 ranges; 100 s with commit 6bb1067 and 12 load machines |
| A restart | Ready after 7.7 s; with the further imports, 8.4 and 11.9 s |
| A machine lost for good | Declared dead after 31 s; three replicas again 6 s later |
| Two replicas of a range killed, idle (commit 32b81ac) | A count failed after 0.4 s and a write after 4.2 s, naming the ranges; another range kept serving both. Service returned 12 s after one of the two was started |

## Loss of a zone

A zone was cut off from the other zones and from the clients for 13 s, in this order. Each row covers the requests of 17 s, so it
includes the zone's return. 

![Latency of counts and updates through four cuts of a zone, 300 exports and an import](../docs/images/full-zones.png)

| Cut off | Counts/s | Count p99 | Count max | Update max |
|---|---|---|---|---|
| Zone b | 1,300 | 936 | 1,410 | 2,030 |
| Zone a; 45 other nodes still reached it for 1.5 s | 1,300 | **2,747** | 4,304 | 3,470 |
| Zone c | 1,300 | 568 | 753 | 2,099 |
| Zone b | 2,000 | 922 | 1,338 | 1,813 |

Most of that latency is the wait for one of the 300 connections, behind the counts of the first 2 to 4 s.

These runs had no [stall notices](../docs/architecture.md#a-count), which address a cut like that of zone a. They have not run on 200 machines. In the
simulator, the longest count of such a cut takes 401 ms on 201 nodes (`StalledDelegateTest` with `-Dnodes=201`).

## Bulk work

| Work | Counts/s | Result | Commit |
|---|---|---|---|
| 300 exports of half of all users, 30 of them stalled, as the nodes' first exports | 2,000 | Count **p99 1,920**, max 2,138; p99 207 from the 15th second on. An export took 47 s | 6bb1067 |
| The same, after a warm-up of 15 s on nodes that had run for 15 minutes | 2,000 | Count p99 999, max 1,121. An export took 37 s | 154c432 |
| The first minute of an import of 5 billion pairs, 144 bundles at a time | 2,000 | Count p99 171, max 312; update max 1,578 | 6bb1067 |
| Top 20 of all tags for half of all users | none | 0.9 s, then 0.7 and 0.5 s | 154c432 |
| Export of 210 million users as Roaring through one node | none | 10.3 s | 154c432 |

## 1,000 nodes

990 machines of 1 core and 4 GiB founded a cluster in 25 s (commit 32b81ac). The first load, with 160 bundles in flight, then stalled
at 8 GB. One node held about 130 replicas, and after 155 s the controller listed 688 nodes as down. No count latency was measured at
this size. Placement now spreads new ranges while it cuts them: on 300 simulated nodes, none holds over 13. That has not been run on 990
machines.

## Sizing

These are extrapolations from the [12 large machines](#12-large-machines).

| Resource | Rule of thumb |
|---|---|
| Memory beside the heap | 6.5 bytes per pair for three replicas, up to 8 with fragmentation, plus the [ID dictionary](../docs/storage.md#user-ids-and-rows). With less, counts load tags from disk |
| Disk | 6 bytes per pair for three replicas, and as much disk again for compaction and logs |
| Counts | Per count and million users, 0.12 ms of CPU at 100 counts/s, 0.09 at 1,000 and 0.06 at saturation, since concurrent counts share passes |
| Updates | 7 cores for 500,000 pairs/s on 12 nodes with 400 ranges; more with more of either, since a scattered request reaches all of them. One node of 8 cores without replicas applies about 4 million pairs/s |

Few large machines are cheaper than many small ones, because each node adds messages to every count and update. They also have spare
cores for garbage collection and compilation.

| Load, with 500,000 updates/s | Busy cores | Memory for tags | Machines, at most half utilized |
|---|---|---|---|
| 400 million users, 300 analysts at one count every 3 s | 12 | 130 GB | 3 of 16 cores and 64 GiB |
| 400 million users, 1,000 counts/s | 45 | 130 GB | 12 of 8 cores and 32 GiB |
| 400 million users, 3,000 counts/s | 115 | 130 GB | 15 of 16 cores and 32 GiB |
| 4 billion users, 300 analysts at one count every 3 s | 60 | 1.3 TB | 9 of 16 cores and 192 GiB |
