# Review of the tests that three redesigns changed

A model that wrote none of the redesigns wrote this review. It compares commit 4ae6befd with 6dcca73a.

## Problem and method

The redesigns of [replica identity](replica-identity.md), forced recovery and [Kafka offsets](kafka-offsets.md), and the new rules of the import and the API, changed or deleted
about 165 test files. A replacement that passes proves little if it stages fewer faults or asserts less. So I read the diff of each, and the old and new text of the rewritten classes side by side.
`FileOrderTest` is the exception: it went with the code that ordered files by name, and I did not read it. Then I ran the tests of the table below once. All passed.

No scenario vanished without a reason. The deleted ones tested removed features: `--accept-data-loss` with its clocks and margins, file identity, cursors, nodes of two releases in one cluster, and the order of file names.

## The known issues

The numbers are the rows of the README's table at 4ae6befd. None of these tests has `@ExpectedToFail` or `@Disabled`.

| Row | Test now | Compared with the old one |
|---|---|---|
| 11 | `RebootWithCutLinkScenarioTest.updateSucceedsAfterARebootOfAllMembers` | Unchanged |
| 12 | `countSucceedsThroughTheRebootedNode` and `countSucceedsThroughTheNodeWithAReplacedDisk` there | Unchanged. The third test expected a reason in the error, and the count now succeeds |
| 13 | `ReusedIdAdmissionTest.readyNodeStaysAMemberAfterACrash` | Unchanged |
| 14 | `ReplacedNodeScenarioTest.oldDiskFormsNoMajorityWithALaterMemberThatNeverReachedTheReplacement` | Same faults |
| 15 | `ReplacedMoveTargetScenarioTest.oldDiskFormsNoMajorityWithAVoterThatNeverReachedTheReplacement` | Same faults |
| 16 | `RemovedDiskTest.removedDiskStaysOutIfItRestartsBeforeAControllerAnswers`, `removedDiskStaysOutIfItsDirectoryFileIsDamaged` | The first had lost its restart; restored |
| 17 | `RemovedDiskTest.newNodeKeepsRunningIfItResumesBetweenTwoReportsOfTheRemovedDisk` | Same faults |
| 19 | `AbandonedHistoryScenarioTest.secondRecoveryOnTheExcludedNodesKeepsTheFirstHistory(false, 2, false)` | Same faults, with `orthant recover` for each use of the option |
| 20 | `secondRecoveryFromOneSnapshotKeepsItsWritesWhateverTheClocks(-12, 11, 2)` there | Same faults and clock shifts. It checks users and metadata instead of the margins of terms |
| 21 | `delayedConflictReportDoesNotStopTheRebuiltReplica(true)` there | The forged report arrives under the old cluster ID. That is sound, because only a recovery rebuilds a diverged replica |
| 22 | `placement.IdentityTest.emptyStartThatFollowsOneRangeLeavesTheOtherRangesOfTheRealDiskIntact` | Same faults |
| 24 | None stages it, since no old node can lead beside a new one | The wire version is 5, and `NettyTransportTest.refusesAnotherClusterVersionOrNode` covers the refusal. `ImportOrderScenarioTest` keeps the cases of stored legacy records |
| 31 | `KafkaRollbackTest.rollbackToBeforeTheGroupStopsItUntilASeek(reset)` | Same faults. It also checks the replay after the seek |
| 32 | `runningConsumerReplaysARequestThatARollbackHasUndone`, `runningConsumerReplaysAfterAnUndetectedRollbackOfTheDisk` there | Stricter: the old test accepted a stop |
| 33 | `rollbackIsReplayedWhateverTheCommitSays(reset)` there | The same |
| 34 | `StreamScenarioTest.replaysAfterEachOfTwoRecoveriesAlthoughTheFirstHadAFastClock` | All clocks are fast instead of two. It checks the users instead of a generation |
| 35 | `KafkaMigrationTest.resetToTheOwnCommitIsNotTakenForASkip` | Same resets, on a stored cursor of 0.3.0 |

## What was weaker, and is tightened

| Test | What it had lost | Now |
|---|---|---|
| Row 16 | The restart, because the first run now exits by itself | The first run is isolated, so the second start happens. The other case stays under its own name |
| `DataLossScenarioTest.recoveryReconcilesACopyWhoseDisksDisagree` | Every assertion before the recovery | A tag with two versions must fail with `tag_incomplete` |
| `powerLossWithOneLostDiskLosesNothing` | The advice in the error | Asserted again |
| `StreamScenarioTest.advancesThroughANodeWhoseLinkToTheLeaderIsCut` | It tolerated failures for 20 rounds | Only the first request may fail |
| `AvailabilityCheck` | Its expected result came from the product's quorum function | It counts by itself |
| The schemas of commands and tag images in format 3 | Deleted, although old logs are still read with the current types | `FormatVersionTest` allows only new alternatives at the end of a union |
| The shared-memory file of 0.2.0 | Its only test | `AnchorFilesTest` |
| The fixtures `segment-format-2` and `log-format-3` | Replaced | Restored beside the new sets. Commits before the releases wrote them, but in the released formats, and they open whole |

My first bound for the cut link was wrong twice. A count of rounds included the consumer's start, and the old test's "every request within 1 s" fails:
the first request after the cut takes 1.35 s of simulated time, and later ones 2 to 4 ms. A plain update takes the same times. Cursors had a retry of their own after 100 ms, but the update that followed had none.

## What stays weaker, by design

- While a third voter is pending, the loss of an old voter's disk needs `orthant recover` (`VoterChangeTest`). It loses no write.
- A copy of a cluster whose disks are from different instants serves, unless a witness reveals it. It stopped before.
- A divergence is recognized within 64 changes of leader, so `snapshotDoesNotOverwriteTheLastCopyOfAcknowledgedWrites` has 60 elections instead of 70.
  The old test forked the history with the option, which was remembered for longer. Other forks had the same limit.
- A witness's evidence from over 1,024 starts ago is ignored.
- A recovery aborts a running replace, which the option kept.
- Excluded nodes that run their own recovery are another cluster, so reads through them are not compared with the first.

`replayInOtherBatchesNeverGoesBackAndFillsWhatIsMissing` now allows the missing update to be sent twice. That is sound: the offset in the request keeps it from applying twice, and any other update still fails the test.

## The simulator's exemptions

| Exemption | Judgment |
|---|---|
| No answer is checked from a lossy recovery until the model is reset, and a tag operation may end in `conflict` then | The old runs checked no answer there either. The counter tags bound the loss, as the markers did, and now also test the plan's claim of completeness |
| Replicas may differ in `forgottenId` | A replica without a leader already expired records by itself in 0.3.0, and the product's digest ignores that value |
| A joining node may accept a revoked token until it is ready | No revocation can list it. The check that no count succeeds with such a token stays |
| A halt with `SupersededException` is no failure | A participant that halted so would never start again, which fails the liveness check |
| Leaks are checked at the end of a quarter of the seeds | That was weaker, since the old runs checked after each accepted loss. Every seed with a recovery now checks at its end |

## The new code

I read the elections and quorums, the node's identity, the recovery's planner and installer, the consumer with its migration, and the conversion of formats 1 to 3. I found no loss and no wrong answer in ordinary operation.

Three paths had no test. Each new test fails if its code is disabled:

| Path | Test |
|---|---|
| A replica of 0.3.0 that has certainly lost state | `ClusterUpgradeTest`, on directories that 0.3.0 wrote. The range elects no leader after the upgrade, and a recovery loses nothing |
| A diverged range of 0.3.0 | The same. It stays stopped, and either history can be kept |
| The shrink check of a replace on evicted tags | `WriteCountScenarioTest.shrinkCheckCountsEvictedTags`, on both sides of the limit |

One suspicion is from reading only. A restore now refuses a range that has streams, and a cursor of 0.3.0 becomes a stream. If a cursor was stored in an empty cluster before a restore,
and the first range has no checkpoint between that restore and the upgrade, the replay would refuse the restore's entries. The limit of 50,000 streams has no test either.

## Changes of the simulator's checks after failed seeds of 0.4.0

A second model-written review read the changes from 6dcca73a to 8f1bfd17, without running them. It skipped those of the import rules, tag ranges, placement and hedging.

| Change | Verdict |
|---|---|
| `DEADLINE` allows for a pause of the node (seed 18490) | The check was wrong. It is as strict for running nodes |
| The client draws only ranges that have voters (seed 10462) | A defect of the harness; no assertion changed |
| The orderly stop first lets a dead node's delayed messages arrive (seeds 2829, 3690, 3746, 7388) | **It hides a gap in availability.** Any frame after SIGTERM counts as an answer; an acknowledgement of `StopNotice` would tell a stale one. Fixed since by that acknowledgement, with the original timing and `OrderlyStopScenarioTest.delayedFrameOfTheDeadVoterIsNoAnswerToTheStop` |
| Rounds with several losses kill instead of stopping in order, and keep no predecessor after an orderly stop | **It avoids the limit of two voters,** which can lose writes without an error. The guarantees now say so, and `RebootTest` has its case. The change also excludes stops that demote nobody. [Fixed since](bugs/demotion-opens-two-voter-loss.md), with the rounds restored |
| An excluded node must exit only if its directory lists a participant (seed 4934) | The check was wrong, but the replacement is weaker than it could be: it exempts a node whose seeds name a participant, and does not assert that the node has no replica. It has both conditions now |
| The real-process scenarios give an emptied node a participant as its seed, and start consumers only beside a responding node | Both follow the documents, which were amended after the failures. The first is a known issue |

## Changes during the work on storage, scheduling and admission

A third model-written review read the changes to existing tests, simulator checks and planted bugs from bf960d9f to c7493a19, and ran nothing.
It skipped package moves, mechanical changes of APIs, the golden schema files and new test classes. Of the replacements for deleted classes it read little more than the names of the tests.
Claims that a test fails without its fix are the authors'. No change hides a loss or a wrong answer, and no overload scenario has another limit, load or seed.

These are weaker:

| Change | Verdict |
|---|---|
| `SimulatedProcess` runs `APPLY` tasks on no core | **It favors the product.** They cost no CPU time and never wait behind a pass, whereas small updates were applied on the event loop, which is charged. The omitted charge is only 2 µs per task, and the cost per message byte stays. That the kernel prefers these threads is an assumption, so simulated overloads say nothing about counts that delay the applying of updates |
| `TagRangeSlicingTest` needs over 20 slices for 50 operands instead of 10 | **The test follows a regression.** A slice may cover five times as many names, since resolving one operand can no longer pause. The length of a slice now grows with the names of the node in one tag range |
| `TagLimitTest.noRecurringWorkMakesUpdatesCopyNearTheLimit` (680f1303) | **Relaxed,** from no fork to two between 15 samples. The test is new since bf960d9f, and the comparison of digests is a valid reason. It still detects a fork every second or so |
| `RetainedTagsTest.keepsTheUnsavedEditsOfAColdTagAndCountsThemOnceTheyAreSaved` expects over 4,096 bytes instead of 160,000 | **It no longer proves its name.** The bound before the checkpoint is still under 10,000, so a constant size passes both. It should compare the two sizes |
| `UpdateRunnerTest` went with its class | **One case has no successor:** that a failed edit completes no job. `ApplyQueueTest` has no failing job; `WorkerPoolsTest` has only a failing task |
| `bulkUpdateNamesTheDiskThatRefusesItWhileALargeDropSucceeds` has all disks low instead of one | The reason holds, since replicas now leave a low disk (`DiskSpaceTest`). But the error for a single low disk has lost this test |

These are as strict, or stricter:

| Change | Verdict |
|---|---|
| `SuddenStartScenarioTest` and `RetryOverloadScenarioTest` lose `@ExpectedToFail` | Same load and limits. The deleted `CollapseError` only classified the expected failure |
| `pollsBeyondTheQueueCapacityDoNotCompareWaiters` loses it, and its 600 drops enter at three nodes | Same limit, and all drops must still be waiting. By the author's account, the mark had hidden that one node refused some of them |
| Three tests lose it in `TagLimitTest`, `RetainedTagsTest` and `RecordMapsTest` (now `TagRecordsTest`) | The first measures the node's dictionary, still against a sixth of the heap. The second has a tenth of its limit. The third has an exact bound |
| `RebootTest` gains an expected failure | A new test of the limit of two voters, which the README lists |
| `IdentityRun` no longer lets delayed messages arrive before the orderly stop | Stricter; it undoes the change criticized above |
| `ReplicaInvariants` skips a replica that is being edited, and also compares `RangeAttributes` | Sound: simulated tasks are atomic, and the next check sees the replica |
| The models and `TokenWorkload` add values, assignments, intervals and definitions | Stricter. Each seed now gives another run, so earlier seeds reproduce nothing |
| `SimulatedTransport` ignores the deadline of a message | It does not favor the product, but only `NettyTransportTest` covers that drop. `MessageCostMeter` keeps its costs |
| `refusesRequestsBeyondItsLimitsAndRecovers` allows over 1,000 anonymous requests | Sound: it asserts the limit of 1,000 producers itself, and still checks each outcome |
| `leaderWithALowDiskSpillsNothing` accepts n2 as the leader | Sound: a low disk now hands over the leadership. Same timeout |
| `idleLogStopsRotatingAlthoughItsImagesAreLarge` allows one rotation in 30 s instead of none in 5 s | Sound: a log that keeps rotating still fails |
| `WarmStartTest` expects the controller before the end of the warm-up | The intended change of order; equally exact |
| `TagLimitTest` has smaller heaps and 5,000 more masks; the tests of the limit on references are deleted; `PendingSplitTest` uses the limit on producers | They follow the smaller names, the absent empty copies and the removed limit |
| `PinHeapTest`, `QueryMemoryTest` and `RetentionScenarioTest` have other data | Same bounds. The old data no longer reaches the code under test |
| `QueryCostTest` observes the classes of frames | It tests behavior instead of a removed function. Its expensive cases are larger: 20 samples instead of 3, and 2,000 operands instead of 1,000 |
| `FormatVersionTest` compares the decoders of format 3; `NodeCellsTest` omits the new role | The frozen schemas and the earlier roles are checked as before |
| 28 planted bugs have new paths or context | Each breaks the same rule. I found no record that the simulator still detects them after the changes to applying and to its workload |

### Repairs

A fourth model, which wrote none of the product, repaired those six tests.

| Test | Now |
|---|---|
| `SimulatedProcess` | `APPLY` tasks wait for a worker's core behind the passes, and are charged. The scenarios of overload and load pass with their limits unchanged. An applied pair still costs nothing |
| `TagRangeSlicingTest` | It requires 25 slices, so two large operands end a slice, and at most 20,000 names per slice for small operands. **It stays weaker than at first,** since the product still cannot pause within one operand |
| `TagLimitTest` | Each fork needs its own cause: a checkpoint or a digest that the test has observed, at most one of each. The run has one checkpoint and one fork |
| `RetainedTagsTest` | The relaxed bound proved nothing: the size was 4,908 bytes before the checkpoint too, since the cold tag had no unsaved edits left to share. It now gets 20,000, and both original bounds hold |
| `ApplyQueueTest` | A failed edit reaches the handler of fatal errors, and no job of its worker completes |
| `LargeRequestScenarioTest` | Again with a single low disk in the range, the leader's or a follower's. The spare nodes are low too, so the replica stays |

| Other change | Verdict |
|---|---|
| `EvaluatorAffinityTest` sends 1,900 counts/s instead of 1,500 (344c33cc) | **The load was raised with the product's change,** which paces from 60% of the cores instead of 50%, and for half as long. The bound of 30 counts per pass stayed, so it no longer holds passes at 1,500/s to that. It is no fault test, and the trade was intended. Since 020cd1e4 it is stricter: a share of 0.9, even homes, and a second rate. It now measures only after 2 s of load |
| `UpdateRunTest` waits 60 ms instead of 10 (f1c369d6) | Stricter: the write must still be waiting after that time, and would fail with the earlier timeout of 20 ms |

### Successors of the deleted classes

This time I read the old and new bodies, except for the renamed Kafka tests.

| Old | Successor | Verdict |
|---|---|---|
| `TagEditorTest` | `PageWriterTest` | The same model, forks and leak check, and also many tags, parallel writers, moves and the edit log. It has 150 tries of 240 steps instead of 200 of 480, spread over more tags |
| `ReplicaHostTest`, 5 of 27 tests | Two are renamed, and `DamagedDiskRecoveryScenarioTest` has three cases with `orthant recover` | As strict. The time window of the removed option has no successor, rightly |
| `RaftNodeTest`, 7 of 22 | `raft.IdentityTest` | The same faults and assertions, or more. The stored end of a recovery no longer exists; a pending voter forms no majority instead |
| `UncommittedEntriesTest` | None | Its methods are deleted from the product |
| `SharedMemoryFileTest` | `AnchorFilesTest` | Stricter: also every flipped byte and truncation, and a file in use |
| `KafkaIngestTest` | Ten classes | 43 tests keep their names, and I compared their assertions. Three messages are matched less exactly, and the case of an unfinished request on a compacted topic went with the repetition of requests. The other 31 tested cursors and claims; their successors require a replay where they required a stop |
| `CursorServiceTest` | `StreamPositionsTest`, and now `StreamLimitTest` | The limit of 50,000 streams had no test, and has one. Creations in flight no longer count against it, so concurrent ones can exceed it slightly |
| `CursorRecoveryScenarioTest` | `StreamScenarioTest`, `StreamOffsetsTest` | Its epoch and generation no longer exist. The successors check the users after a replay, which is what those were for |
| `SeedRun` | The same, with `IdentityRun` and `CheckedLoad` | Every final check remains. It has up to three rounds instead of two, and more clusters of one or two nodes |
| `DataLossRun` | `RecoveryRun` | It also checks the answers before the command, and the plan's claim of completeness. **Its lower bound is looser:** the old run waited until each survivor had stored what it had applied, and the new one skips a replica that has not |
| `RollbackRun` | `RecoveryRun`, `AbandonedHistoryScenarioTest` | Writes after a recovery are checked by the whole model instead of one tag. **A rollback that undoes a recovery is only staged now,** and no longer occurs in random runs |

## Changes during the work on reuse, reports and erasures

The fourth model read the changes to existing tests, the simulator and the fault tests from 9e9f4447 to 1be8a88e, apart from the golden schema files and the bodies of new tests.
No existing fault test has another limit, timing, workload or seed in order to pass. Three tests of performance did get other inputs or bounds after failures; they come first.

| Change | Verdict |
|---|---|
| The light case of `EvaluatorAffinityTest` went from 300 counts/s of 60 µs to 150 of 300 µs | **Changed after it failed,** with a share of 0.66, once cheap rounds stayed on the leaders. The case was new, and both sides of the threshold have a test. But near the threshold a range does alternate between replicas, and no test bounds that |
| The new overload tests of `UpdateAdmissionTest` | **By their author's list, three bounds were raised by 12 to 27% after the first runs,** and the rate from 100/s to 500. So they record what the product does, not a target. No earlier bound changed |
| `PlanTest.probesAWideFactorWithTheRowsOfSelectiveOnes` has filters that select 2.4 times fewer rows | **It follows the product,** whose estimate of a probe rose by that factor in 89e3ffde. It compares estimates and keeps its bounds, so it is as strict about the choice to probe, but over a narrower range of filters |
| `RecoveryRun` takes no lower bound from a replica that is loading | **Slightly weaker.** Such a replica has no readable tags, but its log counts in a recovery. The check of complete ranges is unchanged |
| Two tests of `ImportAdmissionTest` lose `@ExpectedToFail` | **They now allow a stall of 3 s** before the other import runs, and assert a refusal before that. The old ones demanded it at once, of an upload that was merely unclosed. That is the design's limit, not the old expectation |
| `HeapFootprintTest.chargesTheNamesOfDroppedTags` is renamed and loses the mark | Same data and bound, on the budget that counts the names. It also checks their release |
| Eight more tests lose the mark, in `ApplyBacklogTest`, `TagRangeTest` and those of isolation, readers and Kafka | Same bodies, or stricter |
| `ReuseTest` repeats each audience 30 times and makes 400 edits instead of 300 | It follows the logs per family, which pay only for several audiences. It requires 83% of updated counts instead of 67%, but no longer shows that a single audience is updated |
| `ResultMemoryTest` begins its 3 ms at the first bulk frame | Sound: a probe round now precedes it, for at most 50 ms. Same bounds |
| `RestoreFenceTest` and the restores of the promise check pass `skip_erasures` | Sound, since they delete users after the backup. `ErasureRestoreTest` and the audience check cover the default |
| `StreamsApiTest` no longer expects a refusal of unaligned bounds | Intended; another invalid bound took its row |
| `TaskMemoryTest` and two others give a pool instead of a heap | The same limits: an eighth of the former heaps |
| Five import commands gain `--append`; `DegradedNodeTest`, `WarmStartTest` and `ApiContractTest` expect another outcome, line and path | They follow intended changes, and are equally exact |
| `ReplicaHostFixture.awaitCount` also waits for the load | Sound; the timeout is the same |
| The simulator draws slow loads and reports; `TokenWorkload` reads reports; `StoredSetsScenarioTest` has bands | Stricter. Reports take 3 of 16 reads, so each other kind is rarer by that share |
| The fault benchmark's rolling restart lasts 24 s per node instead of 220 s for nine; a zone that cannot be repaired stays lost for 35 s | The first is 4 s shorter at the default size. The second applies only to clusters on which the scenario could not end |
| `ReuseTest` and `StoredSetsScenarioTest` count bands in passes of six or more | They follow the product. The column's cost is now bounded relative to a scan, no longer by 5 µs. The rollover has ten ages instead of three, and an older version |
| The breakdowns of `EvaluatorTest` and `RandomHistoryTest` select tags by ID | The pages by name moved to the server, where `QueryResultsTest` has a new test of them |
| `SecurityTest` expects 400 for an empty POST that needs no role; the console's fixture allows the provider's origin | Only the new sign-on uses either |
| The fault benchmark extends its load until a scenario ends | Stricter: no event outlasts the load |
| `no-restore-fence` and `no-tiling-overlap-check` have new context; `Archives` also stores erasures | Each patch breaks the same rule, and fails a unit test. No fixture changed |

## The last changes before 0.4.0

A fifth model, which wrote none of the product, read the fourth model's own changes (316b5313, e5f95cdc and 20c197e2), commit 4ae0aeff, and every change to an existing test after 1be8a88e.
It judged them by their diffs. No fault test has another limit, timing, workload or seed in order to pass.

| Change | Verdict |
|---|---|
| `CrosstabTest` has seven shapes instead of one (a557a4cb) | **It had lost a case:** labels overlapped in all dimensions or in none, and before in only one. I added an overlap in each single dimension, and all 31 cases pass |
| `RecoveryRun` waits until every replica has loaded and stored what it applied, and skips none (4c2392aa) | The lower bound is that of `DataLossRun` again. **As in that class, a lossy recovery now never begins beside a loading replica;** lossless ones still do |
| `RootAdmissionTest` is new (49c1b50b) | **It was changed after it failed, before its first commit,** so I could read only the last text. It checks every count and allows only 429. Its bounds record what the product does: 660 counts/s is 79.5% of the model's capacity, measured from the fourth second on, and a count may take 2 s |
| `overloadBehindARootKeepsAHighRateDespiteAFixedLatency` offers 4,000 counts/s instead of 1,000 | The test was half an hour old. It requires 900 answers per second from the start instead of 800 in the tenth second, but **no longer covers a mild overload** |
| `ValueBlockTest` and `KernelTest` gain widths, signs and edges | Stricter, with the same bound on memory |
| `isolatedEntryNodeContactsABoundedNumberOfNodes` counts only the isolated node's messages | Sound: other nodes now keep connections open, and the test is about that node. Same bound |
| The restores of the promise check pass `skip_erasures` (e5f95cdc) | Sound, but no restore with erasures is interrupted on real processes; the audience check's runs without a fault |
| `TagRangeSlicingTest` (316b5313, 11b2d123) | The first commit left it weaker, as it said. The second restores over 20 slices for 10 operands, and keeps the bound for small ones |
| `RetainedTagsTest`, `TagLimitTest`, `ApplyQueueTest`, `LargeRequestScenarioTest`, `PlantedBugsTest` and `SimulatedProcess` (316b5313) | Each is as the table of repairs says, and stricter. `TagLimitTest` still allows two forks, but each needs an observed cause |
| `@ExpectedToFail` matches a message (4ae0aeff) | Stricter. No test body lost an assertion. A message no longer has to come with a type, and four tests of `TableRulesTest` match only "Expecting code to raise a throwable", which is their only assertion |
| `bin/test --fast` (4ae0aeff) | Without the option every test runs, and CI does not pass it |
| Two API statements use `set` and `/v1/updates` instead of `put` and `/v1/count` (20c197e2) | Sound: the former inputs have become valid. They require the same errors |
| `PopulationWriter.read_after_write` and the fault `kill_in_turn` (e5f95cdc) | The same read after each attempt, and one more fault |
| `SimulatedTransport` refuses messages while it is suspended (b5f9f74e) | Stricter |
| 12 of 29 seeds have a scripted round; half of the cuts drop the messages in flight; `RestoreRun` stages an interruption; `FreshnessCheck` ends a run (4c2392aa) | Stricter. A scripted round replaces a random one, so those are rarer. Rollbacks that undo a recovery occur in random runs again |
| `ArchitectureTest` orders more packages; `InstallationTest` checks all links instead of one file; the golden wire schema gains fields | Stricter, or intended: no release has wire version 5 |

Nobody else has reviewed the fifth model's changes to `testkit/promises`. They add clients and faults, and take two things from the upgrade of an earlier release, after
[false alarms](promise-check.md#the-final-check-of-040): markers are removed only once its consumers have stopped, and 0.1.0 runs without saves. Both concern only the time before the upgrade, except that the run from 0.1.0 has no saves beside its scenarios either.

## `ThreadPriorityTest.defersTheOptimizingCompiler`

It failed once in CI with two C2 threads, of which one had the niceness 0. The JVM adds compiler threads on demand, and the test also judged one that may have started during or after the call.
It now judges those that existed before the call. Nobody else has reviewed this change. A node can likewise get a later compiler thread at normal priority, which costs speed only; that was not measured.
