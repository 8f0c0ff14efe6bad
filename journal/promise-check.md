# The promise check

This is a model-made check: a language model that did not write the product made it from the manual and the public
interface. It read product code only to explain a finding or to fix it. No person has reviewed it. [The latest results](#the-final-check-of-040) are at the end.

## Problem and method

The simulator and `testkit/faults` share code and assumptions with the product. `testkit/promises` shares none: it has its
own model, HTTP client, Roaring codec and cluster launcher.

A general linearizability search would be the wrong test, since a count may show an unacknowledged write and then omit
it. Instead each tag has one writer, and each write replaces 32 user IDs in each of 19 chunks by a version number and its
complement. Any read then names the version of each chunk, and must lie between the last write acknowledged before it and
the last one sent. A second tag appends one ID per write, so that an overwritten loss still shows. Splits and moves run
throughout. A third of the updates, saves, drops and deletes have a timeout of 2 or 10 ms, to provoke unknown outcomes.

## Promises

| Promise | Operations checked | Faults | Result |
|---|---|---|---|
| P1: an acknowledged write survives | updates, replace imports in three formats, save, drop, delete | all below | held here; finding 6 in the simulator, and 7 by reading |
| P2: exact, fresh, one version per range | count, counts, overlap, breakdown, users, both exports, `ALL` | all | held |
| P2 for any expression, in bursts | 32 simultaneous counts, pages and export plans through one node after each update: random nested expressions over 24 tags with empty, sparse, dense, run and full chunks | all | held |
| P3: no double or missing user | counts and exports of constant tags over random intervals; 48 splits in a row under unpaced writes | all; none for the 48 splits | held |
| P4: a lost majority fails alone | a count and an update in each range through each live node, with `failed_ranges` | two replicas of a range killed | held |
| No partial answer; `unverified_tags`; `safe-to-stop` | nine kinds of query over all ranges, an unknown tag in an available range, and the last replica's node, through each live node | the same | held |
| `rejected` never applies; the rest is durable; `unknown` ends at the next request | writes that are never retried | all | held |
| Retries apply once; late duplicates get 409 | replays through any node, after restarts, splits and moves | all | held |
| Service returns by itself | three in-sync replicas after each fault; final reads through every node | all | held |
| Errors are only those that a fault explains | every response | all | finding 1 |
| API statements | 201 comparisons: precedence, quotes, NFC, intervals, paging, IDs to 2^63 - 1, imports, errors, limits | none | held |
| README, quick start, operations, backup, tokens | by hand: demo, queries, import and export, add, remove, rolling restart, copied cluster, backup with a node down, damaged backup, restore on two nodes, roles, `--accept-data-loss` | as named | findings 2 to 5 |

The faults: kill one node or all, pause, a 2/3 partition, a one-way cut in each direction, a node dead for 34 s, a kill
during a drain, a full disk (tmpfs), two nodes down, and an empty or old disk while one peer is stale and the other paused.

Not checked here: Kafka, the console, the Java client's retries, ssh and systemd deployment, zones,
damaged files, the 24 hours of producer state, and the figures of `docs/performance.md`. Concurrent writers of one tag, backups,
restores and tokens under faults were [added later](checking-tag-operations.md#real-processes).

## Runs

Local runs used five nodes with 384 MiB heaps on a busy, shared 32-core AMD EPYC machine.

| Commit | Where | Seconds | Faults | Checks | Violations |
|---|---|---|---|---|---|
| 0c79d86 | local | 240 | 23 | 13,019 | 260 of finding 1, and the 15 false alarms below |
| ff23388 | local | 300 | 26 | 21,046 | 210 of finding 1 |
| 6269bce with a pacing experiment | 15 one-core VMs | 170 | 2 power losses of all nodes, 3 of one node, an empty disk, a pause | 8,052 | 0 |
| cb65627 | local | 480 | 38 | 29,267 | 0 |
| ecbbb18 | local | 270 | 22 | 19,831 | 0 |
| 23527b2 | local | 165 | 15 | 16,144 | 0 |
| 23527b2 | local, `--faults lost_majority` | 22 | 3 | 6,661 | 0 |
| 4321e29 | local | 60 | 8, without a lost majority | 5,219 | 0 |
| db39b10 | local | 300 | 25, each kind at least twice | 23,615 | 0 |
| db39b10 | 15 two-core VMs, 1 GiB heaps | 170 | 5 power losses of all nodes, 5 of one, a sixth with an empty disk, 3 pauses, a 7/8 partition, a one-way cut; then a lost majority | 13,975 | 0 |

The first run of 23527b2 made no P4 probe: its only `lost_majority` came directly after the load, and the probes skip
ranges that are moving or splitting. The second run made 72. A run now fails if it lacks any of 11 kinds of check, and the
two nodes are chosen among one range's replicas instead of at random. With `--url`, the checker names them and waits for the
operator to kill and restart them. The runs of db39b10 made 330 and 806 probes of single ranges, 144 and 52 of them without a majority.

On the 15 one-core VMs, `testkit/faults` at 9bcc7f2 ran 170 s with 7 power losses of all nodes and 5 of one, 66 splits and
229 moves, without a violation. The product's authors made both runs on those VMs.

On the 15 two-core VMs, `testkit/faults` at db39b10 ran 120 s with 5 power losses of all nodes and 5 of one, 75 splits,
222 moves and 4,876 checked reads, without a violation. A second model, which wrote none of the product, made the runs of
db39b10, each once. It added the random expressions, since the evaluator's loops had been rewritten and the check had only one
expression over dense data, and the probes for partial answers.

## Findings

No run on real processes gave a wrong answer or lost an acknowledged write. Two simulator seeds did (finding 6).

| | Finding | Resolution |
|---|---|---|
| 1 | On a full disk, every audited request through that node got 500, on which clients do not fail over | It gets 429 now |
| 2 | `cluster start -- OPTION` on an existing cluster ignored the option silently, even `--accept-data-loss` | Refused, with the way to change it |
| 3 | `cluster add-node` dropped the cluster's server options, such as `--backup-dir` | The new node inherits them |
| 4 | With one range lost, `cluster start` waited 3 minutes and then stopped every node | The nodes keep running |
| 5 | With two of three disks erased, no log line says why the ranges stay unavailable | `LostRangeReporter` logs it once a minute |
| 6 | At db39b10, 2 of 100,000 simulator seeds lose an acknowledged write: all nodes lose power just after it, and one follower's last log batch is damaged | Fixed for one flipped bit in 9a000f4, and for wider damage in fc49ffe; see [simulator.md](simulator.md#a-loss-a-damaged-last-batch-after-a-power-loss) |
| 7 | Found by reading fc49ffe: the same loss was possible if `log-end` was damaged too, or missing as in data of 0.1.0 | The replicas recover. The remaining cases are [documented limits](../docs/guarantees.md#limits-of-the-detection) |

94 variants of a CSV file and two ID lists (separators, encodings, titles, spreadsheet numbers) were read correctly or
refused with the cause.

Two false alarms. The first probes of P4 sent `timeout_ms=500`, and 14 got 504 instead of 503; they now use the default
timeout and also compare `failed_ranges`. And one node died while it was stopped by SIGSTOP, at the moment when the shell that
had started the run ended. A stopped process cannot exit by itself. The checker now records exit codes; it did not recur.

A third false alarm: the first run at 9a000f4 did not reach three in-sync replicas within 90 s of a partition. A second run stalled
after a partition too, and 50 s later 15 to 17 threads of the checker were still reading `/proc/net/tcp`. Its proxy looked up the
owner of each new connection there, under the GIL, while a node gives up a silent connection after 3.5 s and opens another. The
lookup now runs in `ss`. No check, limit or timing changed. The run below then recovered from both of its partitions. A TLS handshake
now gets 30 s, since nodes could not connect at all where every handshake took over 3.5 s.

| Commit | Where | Seconds | Faults | Checks | Violations |
|---|---|---|---|---|---|
| 9a000f4, run by the product's authors | local | 300 | 27, each kind at least twice | 14,768 | 0 |
| 75aa896 | local | 300 | 30, each kind at least twice; then the staged races | 25,497 | 0 |
| 75aa896 | 15 two-core VMs, 1 GiB heaps | 190 | 5 power losses of all nodes, 5 of one, a sixth with an empty disk, 3 pauses, a 7/8 partition, a one-way cut; then a lost majority | 15,229 | 0 |
| 7889721, which adds a version to the log's end marker; run by the product's authors | local | 300 | 27, each kind at least twice; then the staged races | 23,135 | 0 |

The model of the [third review](code-review.md#third-review) made the runs of 75aa896, each once. Of the product it wrote only the fix of finding 7.
**Simulator seeds 1 to 100,000 pass at that commit.** Seeds 100,001 to 110,000 pass at 7889721.

| Checks at 75aa896 | Local | VMs |
|---|---|---|
| P1 and P2: reads of versioned and appended tags | 8,822 | 4,986 |
| P1 and P2: staged races | 9 | not run |
| P2: one version per range | 2,724 | 1,387 |
| P2: random expressions | 10,340 | 5,890 |
| P3: constant tags and races with splits | 2,875 | 1,792 |
| P4: service with a majority | 102 | 546 |
| P4: refusal without one | 96 | 130 |
| No partial answer, `unverified_tags`, `safe-to-stop` | 66 | 143 |
| Retries | 262 | 144 |
| API statements | 201 | 211 |

### Three zones and delegates

A model that wrote none of the product made these runs, each once, with an unchanged checker. Simulator seeds 110,001 to 130,000 pass at cb5b92e.

| Commit | Where | Seconds | Faults | Checks | Violations |
|---|---|---|---|---|---|
| cb5b92e | local | 300 | 29, each kind at least twice; then the staged races | 24,048 | 0 |
| cb5b92e | 30 two-core VMs in three zones, 1 GiB heaps | 300 | 2 power losses of all nodes, 1 of a zone, 3 of one node; 2 pauses of a node, 1 of a zone; a zone partition, a one-way cut of a zone, 4 staged partitions; then a lost majority | 30,403 | 0 |

Commit d14b1ab then changed only the tag cache's source of randomness. Its author repeated the local run: 27 faults, 24,824 checks and no violation.

The cluster on VMs was first split into 32 ranges, since only a count over more than 12 uses delegates. A staged partition cut one zone off from
13 or 17 of the other 20 nodes for 6 s, and then from all for 3 s. In the 107 s around those partitions, JFR's method timing counted 1,023
delegated rounds and 218 stall notices.

The checker does not aim at three other changes of that commit: it causes no overload, its bursts have 32 queries while a shared pass takes up
to 160, and its dense tags span 128 chunks while the tag cache takes up to 1,000.

The checker accepts 503 and 504 during a partition. Its history showed that in four of the five two-way cuts, queries through the two other zones
kept failing for a few ranges. The likely cause is the checker's own moves, which ignore zones; it does not record the placement. A throwaway
probe on a fresh cluster of the same size tested that. It had 48 ranges, each with one replica per zone before each cut, and sent counts over all ranges and
single updates through every node, with the default timeout. All 24,806 answered counts were right. **No request that entered outside the cut zone during a cut failed:**

| Zone cut off from | Seconds | Counts | Count p99, maximum in ms | Updates | Update p99, maximum in ms |
|---|---|---|---|---|---|
| 13 of 20 nodes | 12 | 1,920 | 38, 188 | 1,525 | 1,264, 1,380 |
| 13 of 20 nodes | 8 | 1,118 | 350, 581 | 817 | 1,368, 4,435 |
| 17 of 20 nodes | 12 | 1,892 | 100, 1,320 | 1,308 | 1,338, 1,381 |
| All 20 nodes | 8 | 1,306 | 87, 141 | 1,289 | 649, 1,001 |

The times include a Python client and a tunnelled network, and the VMs' speeds vary. Three observations remain, none of which breaks a promise:

- `/v1/admin/move` puts a second replica of a range into one zone without a warning. After the probe it returned 200 for such a move, and the
  placement was the same 6 s later. The loss of that zone then stops the range.
- In one staged partition of the checker's run, writes to three or four ranges with `timeout_ms=300` failed repeatedly for 5 s while counts succeeded.
  This and the update of 4.4 s would fit a leader in the cut zone that keeps its majority through a node that it still reaches. That was not verified.
- The cause of the count of 1.3 s was not investigated.

### Every write operation

A model that had written none of the product ran the check once at commit 1298e79, with the default duration: 27 faults, 31,774 checks, of which
11,516 concern revocations, and **no violation**. That predates its [fixes](simulator.md#tag-operations-restores-and-tokens-together).

It then added two staged revocations, and ran them alone:

| Case | 9f7d320 | 1298e79 |
|---|---|---|
| Two of five nodes are cut off | reported as complete | both are in `pending_node_ids` |
| First request to a node that was down | 200 | 401 |

It also ran the new regression tests on 9f7d320, changing only calls that do not exist there. The tests of
[the staged commit](staged-commit.md), of [the token commands](token-revocation.md) and of the clients' truncated exports were not run there.

| Test | Failures on 9f7d320 |
|---|---|
| `DiskFaultTest`, `RollbackInPlaceTest` | 18 of 20; the other two check that a node does not wait |
| `RestoreFenceTest` | 4 of 4; three had to run alone, since a failure leaves the shared cluster unusable |
| `KafkaIngestTest` | the 5 new tests of faults |
| `InputFilesTest`, `ServerStartTest`, `NodeListingTest`, `ProducerLimitTest` | 17 of 17 |
| `DataCommandsTest` | the new test of `drop` |
| The console in a browser | 12 of the 12 new tests, in a run limited to 7 minutes |

`WriteCoordinatorTest.nodeThatIsFullOfItsOwnRequestsStillRelays` passes without the relay budget of 618901b too, so that fix still lacks a regression test.

A Kafka group whose offsets had expired replayed a topic that still started at offset 0, which can restore deleted users. A flag for every new group would
break each first start, and a durable record of groups needs a new API. A group without offsets now needs the flag if the first record is over a day old.
That relies on the records' timestamps, and on offsets being kept for at least a day.

### After the storage rewrite

A model that had written none of the product ran the unchanged check once at commit 58b6e44, locally, with `--duration 240 --tmpfs`: 25 faults of 12 kinds,
3 interrupted restores, 117 ranges at the end, 42,167 checks and **no violation**. Simulator seeds 1 to 1,500 pass at that commit.

| Checks | Count |
|---|---|
| P1 and P2: reads of versioned and appended tags | 12,158 |
| P1 and P2: staged races | 9 |
| P2: one version per range; whole tags | 3,401; 4,343 |
| P2: random expressions | 6,016 |
| P3: constant tags; races with splits | 2,150; 1,009 |
| P4: service with a majority; refusal without one | 138; 126 |
| No partial answer, `unverified_tags`, `safe-to-stop` | 66 |
| Retries | 321 |
| API statements | 201 |
| Backups and restores | 95 |
| Revocations | 12,134 |

The run used integer IDs only, and did not aim at cold tags, suppression or retention. The later commits 114cfc5 (choice of evaluators) and 14a30fa (backups of small tags)
were not part of it. Both drains returned 504.

`testkit/plant-bugs -- --seeds 1500` found 40 of the 44 planted bugs:

| Not found | Follow-up |
|---|---|
| `ack-at-commit` | The patch had not compiled since 877519c. After its repair, seed 2 finds it |
| `no-copy-detection` | Seed 1660 finds it |
| `no-memory-evidence` | `DiskFaultTest.memoryRevealsARollbackThatNoReachableNodeKnowsOf` finds it; no further seeds were run |
| `read-across-restore` | Not found, [as before](simulator.md#tag-operations-restores-and-tokens-together) |

### Every operation and kind of ID

The registers need 32 IDs that no split can separate, which hashed and string IDs do not have. So a second model keeps the whole state of a fixed
population after each write, and checks each answer per final range. A model that had written none of the product added it, and then fixed findings 8 to 11.
Three kinds of ID in one interpreter gave each less than one write per second, so a run has one kind.

**Commit 218c51d passes with all four kinds.** Each ran once for 240 s, with five nodes on one VM of five cores, under all 12 kinds of fault, splits and moves.

| Promise | Operations checked | Dense | Snowflake | Hashed | String |
|---|---|---|---|---|---|
| | Faults, for dense IDs including those of the token check | 27 | 22 | 23 | 19 |
| P1, retries | Acknowledged updates and imports of populations | 306 | 458 | 527 | 938 |
| | Deletions, suppressions and their ends | 73 | 105 | 128 | 222 |
| Whole tags | Saves; replaces of a tag or column; drops by name, list or prefix | 23; 40; 45 | 38; 66; 63 | 49; 71; 78 | 91; 128; 152 |
| P1 to P3 | Single counts, with patterns, `TO` and `SAMPLE` | 998 | 1,724 | 1,964 | 2,452 |
| | Values of counts, overlaps, breakdowns and listings | 3,283 | 5,886 | 6,470 | 8,351 |
| | Pages; exports; exports in parts | 510; 1,634; 105 | 885; 2,663; 150 | 1,018; 3,110; 178 | 1,239; 4,295; 224 |
| P3 | Counts during 48 splits | 772 | 715 | 713 | 552 |
| P4 | Service with a majority; refusal without; no partial answer | 48; 36; 27 | 138; 138; 54 | 192; 198; 54 | 114; 36; 24 |
| Retention | Reads of expiring tags | 626 | 556 | 652 | 774 |
| Backups | Reads of restored backups; checks of interrupted restores | 324; 102 | 626; 104 | 624; 98 | 629; 144 |
| As before | Register reads; random expressions; revocations; API statements | 7,086; 6,031; 11,268; 201 | | | |
| | **All checks** | 40,286 | 14,464 | 16,198 | 20,052 |
| | **Violations** | 0 | 0 | 0 | 0 |

In the runs on 15 VMs, each VM held one node of each of the four clusters, in three zones. A power loss also erased `/dev/shm`. The figures are checks.

| Commit | Where | Faults | Dense | Snowflake | Hashed | String | Result |
|---|---|---|---|---|---|---|---|
| Just before c5f7efc | local, 240 s | all 12 kinds | 40,456 | 11,836 | 13,596 | 14,178 | No wrong answer. The hashed run failed, since a paused node got a SIGHUP from an unknown sender |
| c5f7efc | 15 two-core VMs, 360 s | Power loss: 3 of all nodes, 7 of a zone, 5 of one node; 3 pauses of a zone; a lost majority | 21,132 | 10,246 | 10,676 | 10,079 | Passed |
| 25cc361 | local, 180 s, `-Dorthant.residentBytes=0` | 11 kinds | | | 16,566 | | Passed |
| 25cc361 | local, 240 s, populations of 150,000 | 4 kinds | | 4,273 | | | Passed |
| d3f857d | local, 240 s | all 12 kinds | 48,042 | | | 30,251 | Passed |
| 218c51d | 15 four-core VMs, 510 s | Power loss: 3 of all nodes, 5 of a zone, 2 of one node; 3 pauses of a zone | 99,951 | 30,769 | 36,143 | 41,344 | No wrong answer, but **incomplete** |

The last runs exited with 1, because I did not kill the two named nodes within 180 s. So they lack the probes of P4, the final reads, the 48 splits and the API
statements. Their clients did read for three minutes after the last power loss.

| | Finding | Resolution |
|---|---|---|
| 8 | With one of three nodes or a zone down, an import or restore of 4 MiB into empty ranges waited 45 s for a placement that no group could take. A restore that was repeated every 20 s did not finish | The placement is skipped. `ControllerTest.anImportDoesNotWaitForALostZone` |
| 9 | Hedged and cancelled evaluations, and backups, left their pins to expire after two minutes | They release them. `PinReleaseTest` |
| 10 | glibc kept about 300 MB that the JVM had freed | `-XX:TrimNativeHeapInterval`; measured in the soak, without a test |
| 11 | Compactions can take all checkpoint slots, so that a node with a small heap refuses updates | See [the soak](#one-hour-at-the-full-update-rate) |

Two false alarms came from the checker: a Snowflake ID of the split race could equal a suppressed user of a population, and a list of string IDs that all hold commas is
refused as documented.

Six bugs were planted to test the new model, for 60 s each with sparse IDs:

| Planted bug | Violations |
|---|---|
| The newest suppressed rows are ignored | 1,331 |
| A replace does not add its users to `ALL` | 455 |
| A backup omits the suppressed users | 12 |
| `tag-versions-not-compared` | 3 |
| `unknown-reported-as-rejected`, `tag-commit-not-deduplicated` | 0; the simulator finds both |

The simulator now holds one range out of a count for a whole restore, and seed 80 finds `read-across-restore`. At c33f9c7, seeds 1 to 600 find 39 of the 44 planted
bugs. No further seeds were run for `infer-before-leader-fsync`, `infer-before-own-fsync`, `no-memory-evidence`, `no-revocation-greeting` and `vote-twice`.

## Does the checker find bugs?

Eight patches of `testkit/planted-bugs` ran for 60 s each, with the faults that suit them.

| Planted bug | Violations |
|---|---|
| `no-deduplication` | 418 |
| `no-stale-sequence-check` | 134 |
| `minority-read` | 115 |
| `unknown-reported-as-rejected` | 3 |
| `no-bounds-check-at-apply` | 0 at first, since splits were too rare to meet a write. 727 with `split_races.py`, which was added for this |
| `no-tiling-overlap-check`, `ack-at-commit`, `no-rollback-evidence` | 0 |

Random faults do not hit races of a few messages, so `staged_races.py` sets up one for each of those three. It was written with
knowledge of the protocol, unlike the rest of the checker. Each race ran alone on five nodes at commit 519e480:

| Planted bug | Race | Rounds with a wrong count |
|---|---|---|
| `ack-at-commit` | An entry above 256 KiB, which needs a second message to commit; the leader's links are delayed by 30 ms and cut at the acknowledgement | 5 of 5 |
| `no-tiling-overlap-check` | Two replicas' replies are held while the range splits and its right half moves; then the leader's reply is released | 5 of 6. 0 of 5 until a second count told the coordinator the new route: the controller was usually behind a held link |
| `no-rollback-evidence` | Hard links keep the files' identity, and their old content is written back; the earlier `old_disk` used a copy, which the node detects by itself | 1 of 1 |

A fourth race erases a follower's last log batches, of which only the stopped leader has heard. In one round with `trust-damaged-log-end`,
all 12 answered counts lacked an acknowledged write.

Other races of that kind are still covered only by the [simulator](simulator.md).

## One-hour soak

Commit 0c79d86, four nodes with 512 MiB heaps, 16.8 million users in 24 dense tags. The load was about 95 counts and 40
updates of 200 pairs per second, and every 4 s a 2 MB import, a save, two exports and a drop. Some exports were abandoned
midway. There were 10 kills, 11 pauses, 9 manual splits and 40 moves. All 345,456 checked answers were right, and no node
logged an error. The load script was a throwaway and is not in the repository.

The table gives the median (maximum) of samples taken every 20 s on the two nodes that were never restarted. Latencies
are medians of per-minute percentiles, and include the Python client.

| Per node | Minutes 0-20 | 20-40 | 40-60 |
|---|---|---|---|
| Live heap, MiB | 30 (188) | 29 (44) | 27 (55) |
| Anonymous RSS, MiB | 403 (729) | 401 (434) | 401 (454) |
| Disk, MiB | 167 (302) | 171 (304) | 182 (302) |
| File descriptors | 86 (91) | 86 (89) | 86 (90) |
| Threads | 97 (101) | 98 (99) | 98 (104) |
| Mappings | 659 (711) | 668 (707) | 664 (711) |
| Mappings of deleted files | 17 (41) | 19 (29) | 20 (31) |
| Count p50 / p99, ms | 3.6 / 16.3 | 3.8 / 18.3 | 3.7 / 18.5 |
| Update p50 / p99, ms | 12.9 / 44.6 | 13.3 / 42.7 | 13.5 / 47.7 |

No maximum grew beyond a few threads. The soak predates the last hour of commits, among them message pacing and the tag cache on huge pages.

## One hour at the full update rate

`soak.py` ran 500,000 updates/s and 200 counts/s on 2^23 hashed IDs, with three VMs of four cores and 512 MiB heaps.

The first attempt, at 5ccc67b, was stopped after nine minutes: 1 GB of tags took up to 4 GB, and a process up to 5.9 GB. The used memory rose by a whole copy at
a tag listing, and fell by one later. That was finding 9. The three nodes also compared allocators. Anonymous memory outside the tags and the JVM's own accounts was
about 340 MiB by default, 350 with `MALLOC_ARENA_MAX=2`, and 50 with a trim every 10 s. The default is now a trim every 60 s.

The hour ran on 480f0f6 with those two fixes. The table has the median (maximum) over the three nodes.

| Per node | Minutes 0-15 | 15-30 | 30-45 | 45-60 |
|---|---|---|---|---|
| Pairs, million | 526 | 737 | 936 | 1,154 |
| Resident set, MB | 2,886 (3,912) | 3,692 (4,740) | 4,680 (6,738) | 5,227 (7,155) |
| The same without the tags' regions | 877 | 886 | 911 | 934 |
| Tags, used bytes per pair | 2.38 | 2.45 | 2.48 | 2.48 |
| Tags, mapped bytes per pair | 3.79 | 3.66 | 3.86 | 3.71 |
| Live heap, MB | 151 (223) | 152 (306) | 164 (289) | 180 (338) |
| Segment files, MB | 1,034 | 1,426 | 1,868 | 2,229 |
| Replicas; open files; threads | 13; 193; 36 | 13; 227; 36 | 20; 281; 36 | 23; 396; 36 |

Memory and disk now follow the data. A listing of all tags still doubles the tags for its 1 to 5 s, since updates copy what it holds, and the regions stay mapped
for the next one. The name of a dropped tag left the segment files and the log within 6 minutes.

No checked answer was wrong: 16,734 checks of the daily tags, after 259,100 deletions, 134 expiries and 131 drops; all 60,000 final tag sizes; and 550,898 of the 721,386 counts.
Those are the counts with at most 50 concurrent updates, and every 200th other one. The full check was stopped after 24 minutes on four cores.

**The hour was not free of errors: 7,353 of 359,476 updates and 40 counts failed,** all from minute 36 on. Count p99 was 1,545 ms. Hashed ranges have equal write rates, so they
reach their compaction together. Two compactions then take both checkpoint slots, and nothing releases the heap. Commit e414814 defers a compaction that would take the last slot.
I removed it in 08be2da after four minutes of a control run had shown no stall. That was too early: the stall came in the sixth minute, when one node finished no checkpoint for over 10 s.

| On the soak's final data, one run each, answers unchecked | Seconds | Failed updates | Update p99, ms | Count p99, ms |
|---|---|---|---|---|
| 037905e | 380 | 1,469 of 38,187 | infinite | 235 |
| 037905e with e414814 | 480 | 0 of 48,233 | 1,129 | 289 |

So the deferral is back. Its effect on a first load and on the bytes written was not measured, and the hour was not repeated.
With it, at f910b5a, the check on five nodes found no violation in 43,832 checks on dense IDs, 19,860 on Snowflake, 27,823 on hashed and 20,917 on string IDs.
All 20,000 simulator seeds passed.

At commit 003cfac3, three nodes with heaps of 512 MiB on twelve shared vCPUs of a Xeon passed such an hour. No count or update failed, and none of the 720,331 answers was wrong.
The p99 was 26 ms for counts and 82 ms for updates, and the slowest update took 6.5 s.

## Reboots, recoveries and Kafka

Replica identities, `orthant recover` and the Kafka offsets were rebuilt for 0.4.0. A model that wrote none of them made `recovery_check.py` from the
manual. The earlier check had no fault that loses an anchor, no recovery and no consumer, and its model cannot describe a permitted loss.

A register shows only its last write, so it cannot tell a replay from a record that applied once. In a *sequence*, step s adds ledger entry s and token s, and removes
token s - 1. Each chunk then names the exact prefix that it has applied. Even that hides a complete replay, which ends in the same state. So each Kafka step also
adds a marker that an API client removes: a marker that returns is a record that applied twice. A permitted loss voids only the acknowledgments of its ranges and its time span.
The content must still be a prefix, the API clients repeat what is missing, and the consumers must replay the rest.

| Promise | Scenarios |
|---|---|
| No acknowledged write is lost, and every answer is exact | All |
| One node reboots or gets a new disk: the range serves throughout | `reboot`, `rollout`, `replaced_node_*` |
| After a power loss it serves once all three nodes run | `power_loss`, `pause_during_reboot`, `crash_beside_dead_node` |
| An orderly reboot beside a node that is down for 30 s needs no operator | `stop_beside_dead_node` |
| An empty, old or copied disk does not vote, and of two processes with one ID one exits | `empty_disk`, `rollback`, the group `duplicates` |
| With two current disks the plan says `all kept`, and that is true; the command can be repeated after any failure | The group `recoveries`, `machine_lost_in_recovery` |
| Other ranges lack only what their source had not received; excluded nodes exit, and rejoin empty | `two_machines_*`, `two_disks_lost`, `all_replicas_lost` |
| Each record applies once and in order, and is replayed after a recovery, rollback or restore | All; the group `losses` |
| Data and groups of 0.3.0 continue after a full stop, also with a lost node and a seek | `--upgrade-from`, `--lose-node-in-upgrade` |

Each run was made once, with 384 MiB heaps, no warm-up and only the C1 compiler. Up to four runs shared five cores of a busy AMD EPYC machine, so **the load was light: 2 to 11 acknowledged
sequence requests per second, and up to 40 Kafka records.** No run lost a write outside a permitted loss, applied a record twice or gave a wrong answer.

| Commit | Nodes | Scenarios | Splits; moves | Checks | Reported |
|---|---|---|---|---|---|
| 6ad219b1 | 3 | `recover_dead_machine`, all 6 `duplicates` | 87; 0 | 6,698 | Nothing |
| 6ad219b1 | 3 | 6 `losses` | 42; 1 | 5,169 | Nothing |
| 6ad219b1 | 3 | Upgrade from 4ae6befd, all 9 `reboots` | 121; 0 | 10,215 | 42 false alarms: the check sent `allow_shrink` to 0.3.0 |
| 6ad219b1 | 5 | All 4 `recoveries`, all 9 `reboots` | 90; 266 | 12,470 | B |
| 51b31874 | 5 | 2 `losses`, then stopped by A | 14; 10 | 3,074 | A, B |
| 34e589c6 | 5 | 6 `losses` | 43; 42 | 4,885 | Nothing |
| bf5754c7 | 3 | Upgrade with a lost node, 3 times `machine_lost_in_recovery` | 14; 0 | 8,628 | Nothing |
| 0ad38c5f | 4 | All 6 `duplicates`, `stop_beside_dead_node` | 43; 66 | 4,487 | C |
| 0ad38c5f | 3 | Upgrade, 3 `reboots`, 2 `recoveries` | 13; 0 | 3,057 | Nothing |
| 0ad38c5f | 4 | 5 `losses` | 32; 37 | 3,689 | Nothing |

`testkit/faults test` ran each of its 14 faults at 34e589c6, with 78 splits and 343 moves, without a violation. So it did at 0ad38c5f, with 38 splits and 281 moves.

| | Finding | Resolution |
|---|---|---|
| A | All three seeds were excluded. Restarted empty as the runbook said, they never joined, and their error advised `init` | The runbook now asks for seeds of the recovered cluster, and so does the scenario |
| B | A consumer exits if all nodes fail during its start, which the manual did not list | Listed. The scenarios now begin after the first records have been applied |
| C | The jars were copied over a running installation. The next command truncated the AOT cache in place, and both consumers, which had it mapped, died with SIGBUS | Fixed: `bin/orthant` deletes the file before it creates the empty one. That kept an open cache intact in a trial; it has no test |
| D | Read in a log: a recovery waited 5 s for the demotion of absent voters, with all ranges paused | Fixed in 29056f76 |

The check notices losses. With the planted bug `identity-reboot-keeps-vote`, its first `rollback` reported a count of 27 instead of 51 to 68, and three chunks whose ledger lacked its first entries.
Without its records of permitted losses, the history of the second run has 1,789 violations: 871 of durability, 490 returned markers and 428 wrong counts.

At first the scenarios counted their seconds from the start of a process, which took 20 s here, so some partitions ended before the node had loaded its replicas. From 34e589c6 on they wait for it.
Two random nodes of five may share no range, and one lossy scenario lost nothing; from bf5754c7 on, the lost nodes are those of one range.

Not checked: the loss of writes that were not fsynced, `--anchor-dir`, TLS, faults of the broker, growth of topics, transactions, Kafka's `delete` records, and backups of earlier releases.

## Reuse, values, reports and erasures

A model that wrote none of them checked updates in place, stored sets and columns, repeated counts, values, reports and erasure logs. By their code, the earlier checks could hardly reach the reuse:
their random expressions seldom repeat, and their families of tags are too small to store. So `audience_check.py` has an analyst's data. A value is 26 more masks in the model, one per binary digit, so deletions
and partly rejected writes needed no new code.

| Promise | Checked by |
|---|---|
| A repeated count, on any replica, and a count from stored sets equal a scan | 16 texts on three dates, new counts and batches of bands, against the versions that each may see |
| An increment applies once; an assignment is atomic for each user; a remove, drop or deletion discards values | Comparisons, sums, aggregates and lookups, after retries through any node |
| A report reads one version of each range | Histograms, crosstabs and indexes beside the writes; the buckets must add up |
| A query after a change of a definition uses it | The same text before and after, through random nodes |
| A restore omits the users erased since its backup, and has the last suppressions | All tag sizes, 48 audiences, 20 aggregates and 220 lookups, after erasures under faults |
| A replica that votes during its load loses no write | `kill_in_turn`. The data loads too fast to be sure of hitting that interval; the simulator's slow loads do |

Each run was made once, on a machine with a load average of 40 to 160, except the two at 316b5313, which shared eight reserved cores. **The load was light: 0.5 to 4 writes and 7 to 65 counts per second.**
The faults were kills of one, two or all nodes, pauses, partitions, one-way cuts, and empty and old disks.

| Commit | Check | Faults | Checks | Counts of a range without a scan | Result |
|---|---|---|---|---|---|
| aec097ea | `testkit/faults test` | All 14; 67 splits, 231 moves | 5,250 reads | | No violation |
| aec097ea | Audiences, dense | 12 | 2,842 | 51% | No violation |
| aec097ea | The same | 9 | 7,486 | 66% | Two false alarms: the check gave two labels one name |
| 316b5313 | The same | 10 | 15,420 | 64% | No violation |
| 316b5313 | Audiences, strings | 9 | 12,195 | 61% | No violation |
| 63c8ed26 | Audiences, hashed | 9 | 7,397 | 39% | No violation |
| 316b5313 | `testkit/promises`, dense | 9 of its 12 kinds | 9,596 | | No wrong answer or loss. The finding below; two outdated API statements; and a large overlap that exceeded its 5 s, probably for lack of CPU time |

Heap histograms of the dense run at 316b5313 showed up to 14 stored sets, 3 columns and 6 logs per node. The check notices their errors: a column that ignores removes gave 225 violations, and 257 at 63c8ed26,
and `repeat-shared-at-later-index` gave 299.

**Finding: a node that had just started accepted a token that was revoked while it was down.** Its check for a duplicate suspends the transport. If that took over 250 ms, as with a cold TLS handshake, the fetch of the metadata took every peer
for unreachable and ended. Release 0.3.0 suspends the transport in the same way, and the simulator's probes took no time. The fetch now follows the check. With links of 0.4 s, six of six restarts accepted the token before, and none of four after.
`TokenScenarioTest.nodeThatWasDownRefusesItsFirstRequestAfterASlowDuplicateCheck` fails without the fix.

Not checked again: Kafka and `orthant recover` on real processes, power losses, object storage, overflows, and groups.

All 75 planted bugs apply and compile. The simulator had 45 to 100 s for each at aec097ea, which was only about 10 to 30 seeds. Each catch passes without its patch.

| Outcome | Planted bugs |
|---|---|
| Caught by seeds 1 to 12 | 29, among them the three of repeated counts and both of reports |
| Caught by the test that [testing.md](../docs/testing.md#planted-bugs) names | All 14, with `export-mixes-tag-versions`. `recovery-aborts-committed-operations` first survived: its test read the save while a staged copy still stood in for it, and now reads again after that |
| Caught by another unit or scenario test | 20, among them the remaining ones of tilings and tag operations |
| Not caught in that time, nor by the tests that I tried | `ack-at-commit`, `read-during-restore`, `write-during-restore`, `discard-committed-restore`, `identity-reboot-keeps-vote`, `recovery-forgets-previous-ids`, `loss-keeps-staged-copy` |
| No seeds run, and the tests that I tried passed or gave no result | `identity-only-named-candidates`, `identity-pending-old-store-votes`, `identity-replaced-in-one-entry`, `identity-third-voter-leaves-at-once`, `identity-unnamed-acknowledges` |

## The final check of 0.4.0

A model that wrote none of the product made this check at **commit b922f599**. It added the bulk load, power losses on ext4, object storage, `group_check.py` and `release_check.py`, and moved the proxies out of the clients' interpreter.
**No run lost an acknowledged write outside a permitted loss, applied a record twice or gave a wrong answer.** Four runs exited with 1 for other reasons, which are given below.
Commit 4a4032db then fixed a wait after an orderly stop, and got only [some of the runs](#after-the-last-fix).

### Promises

| Promise | Checked by |
|---|---|
| P1 to P4; whole tags; safe retries; whole restores; revocations | The promise check with four kinds of ID, and `testkit/faults test` |
| P1 through a power loss | Every run with `--ext4` |
| Values and `assign` | The audience check; under load, the bulk load |
| Definitions, relative dates, reports and the reuse of results | The audience check, now also with crosstabs by prefix |
| Erasure across a restore; backups in object storage | The audience check with SeaweedFS, which is paused meanwhile; for a Kafka replay, the scenario `restore` |
| Kafka applies each record once and in order, also increments | The recovery check, with a real broker and killed or paused consumers |
| Reboots, new disks, clones and `orthant recover` | The 26 scenarios of the recovery check |
| Replaces of a prefix; groups; minimum audience sizes; sign-on | The group check, with TLS |
| Data, backups and Kafka groups of 0.1.0, 0.2.0 and 0.3.0 continue | The release check and `--upgrade-from`, with builds of 9f7d320, 69a9d54 and 4ae6befd |

### Runs

Nodes had heaps of 384 MiB and no warm-up. Five runs and four reproduction scripts shared 20 cores of an AMD EPYC machine, at first also with a test run, at a load average of 120 to 250.
**So the load was far below the brief's:** on average 42,000 to 56,000 pairs/s through the API and 1,380 to 1,560 Kafka records/s, outages included, and at most 204 reads/s in 10 s. The promise and audience checks have no bulk load.
The three quiet scenarios had about 150,000 pairs/s and 2,000 records/s. All rates are over the time between the first and the last answered read, so they are slightly too high.

| Run | Faults or scenarios | Bulk pairs; records | Checks | Result |
|---|---|---|---|---|
| `testkit/faults test` | All 14 kinds; 79 splits, 293 moves | | 5,673 reads | Passed |
| Promises, dense | 17, of all 13 kinds | | 11,659 | Passed, but its tokens were too slow to create, so it made only 2 checks of revocations |
| Its token check alone, quiet | 60 s of kills, pauses and cuts; 79 revocations | | 8,611 | Passed |
| Promises, hashed | 8, with 2 power losses | | 4,312 | Passed |
| Promises, strings; Snowflake | 9; 9 | | 4,625; 4,461 | **Incomplete:** their 200 s ended before `lost_majority` was drawn, so they lack the checks of P4 |
| Promises, strings, only `lost_majority` | 4 | | 3,951 | P4 held in 312 probes. **Incomplete:** no save or single drop succeeded in its 60 s |
| Audiences, dense with SeaweedFS; strings | 9; 9, with 3 power losses | | 9,197; 7,116 | Passed |
| Groups | 10, with 2 power losses | 12.7 million | 11,121 | Passed |
| `reboots` | 9 | 40.4 million; 1.39 million | 31,313 | Passed |
| `duplicates` | 6 | 20.1 million; 554,000 | 15,808 | Passed |
| `recoveries`, 4 nodes | 4 | 18.4 million; 625,000 | 14,502 | Passed |
| `losses`, 4 nodes | 7; 92 splits, 50 moves | 59.3 million; 1.49 million | 22,717 | **One violation:** the restore outlasted the client's socket timeout of 20 s. It finished, and all later reads were right |
| `restore` alone, at a load average near 100 | 1 | 5.9 million; 108,000 | 2,854 | Passed |
| `power_loss`, `recover_dead_machine` and `short_faults`, quiet | 3 | 13.6 million; 194,000 | 15,432 | Passed |
| Upgrades with Kafka from 0.1.0, 0.2.0, 0.3.0, and 0.3.0 with a lost node | The upgrade and a reboot | | 4,700; 3,575; 4,309; 5,676 | Passed |
| Release check of 0.1.0; of 0.2.0 and 0.3.0 with integer and string IDs | Upgrade, restore and reboots | | 203 each | All five passed |

The stress scripts are not in the repository. They had their cores to themselves, except the last.

| Script | Result |
|---|---|
| Overload of updates, three nodes on two cores | At 2 and 5 times the 1.92 million pairs/s that its ramp found, goodput was 160% and 146% of that. Latency was normal 5 s later |
| Overload of counts | At 2 and 5 times 2,991 counts/s, 141% and 151%; normal after 0 and 5 s. **Both ramps understate the capacity,** so the true overloads were only about 1.3 and 3.2 times |
| A leader that runs a tenth of the time | No failed request; the p99 was at most 430 ms for updates and 47 ms for counts |
| One low disk; one full disk; all disks nearly full | No refused write; no failed request; no exit in 300 s. No wrong answer |

### The reproductions of the bugs of 0.2.0

These 107 scripts are not in the repository either. Nine are obsolete, and ran only at aabf3d81. Of the other 98, 93 held at the first run.

| Scripts | Verdict |
|---|---|
| A rolled-back disk of a single node | Loses a write: the first [documented limit](../docs/guarantees.md#limits-of-the-detection) |
| An expensive count beside cheap ones; an import of 3 million sparse IDs | A p99 of 2.24 s, and a 503, at load averages of 127 and over 170. Both held on a quiet machine, the first with 0.08 s |
| A cut root with slow counts | Not staged in two runs: its counts took 0.28 and 0.36 s instead of 0.45 s. Its sibling without slow counts held |
| Growth from two voters to three | Not staged: **an idle range loses its leader when the round trip grows to 1.5 s,** and elects none. Release 0.3.0 kept it. That is now a known issue. With background writes, and a wait for the third vote, the script holds |
| Nine use `--accept-data-loss` | Obsolete; their successors follow |

| Bug after a forced recovery | Test now; in `DataLossScenarioTest` unless another class is named |
|---|---|
| Tag operations skip ranges (two scripts) | `operationsReachAllRangesAfterTheFirstRangeLostSome`, and the save, replace and drop after each scenario |
| A lost split overlaps its right half, or refuses writes (three) | `rangeRepeatsALostSplit`, `rightHalfOfAMissedSplitRecoversAfterTheLeftHalfMoved`, `DamagedDiskRecoveryScenarioTest.rightHalfWhoseSplitWasSkippedContinuesFromTheOtherReplica` |
| A removed replica is preferred | `rangeWaitsForItsIntactReplicaInsteadOfARemovedOne` |
| A drop publishes a stale staged copy | `dropDoesNotPublishTheStagedCopyOfALostReplace` |
| A revocation is ignored | `metadataKeepsItsChangesAndTakesNewOnesAfterTheSystemRangeLostEntries`, `revocationFailsIfTheNodesIgnoreIt` |
| A replacement at a new address is refused | `NodeIdentityTest.replacementAtANewAddressJoinsWithoutAController` |

I matched these by their names and the scripts' descriptions, and did not compare their bodies.

### After the last fix

At 4a4032db, `testkit/faults test` passed with 79 splits and 482 moves. A promise check with Snowflake IDs passed its 5,808 checks, now with those of P4.

### The new checks find bugs

| Planted at aabf3d81 | Reported |
|---|---|
| `no-log-fsync` | No service after the first power loss |
| `no-deduplication` | 506 wrong sums of the bulk load |
| `tag-versions-not-compared` | 6 reads of a prefix with a mixed tag |
| A change of a group names no pending node | **Nothing at first,** since a cut seldom outlasts the wait for a node. 3 violations once that cut was staged |

There were three false alarms in earlier runs. The consumer of 0.1.0 repeats records after a rebalance, and its saves are not atomic; both showed before the upgrade. And another test's mount namespace kept
a volume that was shut down, so a node could not open its files. The check now names that cause.

Not checked: the brief's full rates and sizes, which only the benchmarks have; Amazon S3 and a real identity provider; faults of the broker; Kafka's `delete` records; overflows; `--anchor-dir`; a group's share;
an update during the replace of its prefix; an interrupted restore with erasures; and a missing fsync of a directory.

## Fixtures

`DataDirectoryTest` opens a data directory and restores a backup of format version 1, both in
`testkit/src/test/resources`, and checks their counts.
