# Tests that the storage rewrite adapted

The fault tests should pass unchanged on the new storage. A model that had not written the changes compared commits 6d6d642 and fdabbd0.

| Test | Change | Verdict |
|---|---|---|
| `DiskFaultTest`, damaged only replica | Put back only the files that still existed | Original restored. It now passes because `SimulatedDisk.setContent` can recreate a deleted file |
| `ReplicaHostTest.heapOverheadOfSparseIdsDoesNotCountAsStoredBytes` | The limit was a fifth of the heap delta, and is 8 bytes per ID | Kept: the heap delta is gone, and the test injects no fault. By calculation it is stricter, since a chunk was charged at least 80 bytes, or 16 per ID after the division |
| `SegmentDamageTest` | Accepts a replaced file as well as a quarantined one | Kept: it is new with the rewrite, and checks exact counts and the saved tag through every node. It does not prove a quarantine |
| `RowDictionaryTest` | 3 seeds instead of 6 | Restored |
| `DirectoryDiskTest`, `TagStagerTest`, `UpdateBatchTest` | Assertions on mappings, compaction and chunk counts follow the removed methods | Kept |
| `BackupTest`, `ApiContractTest`, `StagedCommitScenarioTest`, `SharedTagWorkload`, `api_statements.py` | New format version, response type and operand limit | Kept: as strict |

## Second review

Another model that had written none of the changes compared commits 61326fa and 58b6e44. It read the changes to the simulator, the fault tests and the
tests below in full. Of the other modified tests it read the removed lines. Where a limit had changed, it ran the old limit on the new code.

### Loosened, and not restorable without changing the product

| Test | Before | At 58b6e44 | Measured | Now |
|---|---|---|---|---|
| `ClientQueuesTest` (was `AdmissionControlTest`), maximum latency at three times saturation | under 250 ms, after 8 s | under 300 ms, after 21 s | 254 ms after 21 s | under 260 ms, after 8 s |
| The same with 150 ms per query | under 2.5 s, after 20 s | under 5 s, which is the queries' timeout, after 21 s | **4.6 s** after 20 s | under 4.7 s, after 20 s |
| `NodeScoresTest` (was `NodeBacklogsTest`), rounds to avoid a slow node and to return | 30 and 100 | 60 and 200 | 30 and 100 pass at 58b6e44; 30 fails since 114cfc5 raised the minimum gain to 6 ms | 60 and 100 |
| `ControllerTest`, leaders of a hot tail on five nodes | at least 4 | at least 3 | 3 | unchanged |
| `BalancingTest`, first load on 200 nodes | led bytes under 1.15 of the mean | stored bytes under 1.4 | 1.39 | unchanged |
| `ControllerTest`, a node returns after its replacement | leads 2 of 10 ranges, its exact share | holds at least 5 of 30 replicas | does not reach its share of 6 | unchanged |

The first two are a regression for a client that overloads the cluster with slow queries: its excess now waits at the entry node, and was refused at once before.
The last three follow from replica groups, which have one leader each. For the same reason four tests of leader balance were removed, among them the one in which a returning node regains leaderships.

### Restored

| Test | Loss | Now |
|---|---|---|
| `ClientQueuesTest`, an unavailable range | No overload preceded the outage | Runs with and without one |
| `ImportTest.isolatedIdsDoNotExhaustTheHeap` | A million hashed IDs now fit one update, so it checks their count instead of a refusal. No test of the heap limit of an update remained | `QueryResultsTest.refusesAnUpdateAboveAThirdOfTheHeap` |
| `RangeStoreTest.separatesTagsWithEqualHashes` | Deleted, although `TagKey` still hashes names | Restored |
| `RangeStoreTest`, a checkpoint after damage to each byte | Deleted; one zeroed page remained | In `SegmentFileTest`. Each checkpoint is refused or has the right digest, since it no longer reads every byte |
| `WidePatternTest` | Deleted with the cursors that it bounded | Its counts are in `EvaluatorTest` |

### Kept

| Test | Change | Reason |
|---|---|---|
| `QueryResultsTest.lostMajorityFailsOnlyItsRange` | One more assertion, with `allow_unknown_tags` | Stricter. The faults and the timeout of 100 ms are the same, and so is its namesake in `WriteCoordinatorTest` |
| `QueryResultsTest`, a save that would exhaust the heap | Dense IDs on a 64 MiB heap, instead of isolated IDs on 512 MiB | A save now costs bytes per row, so isolated IDs are cheap. It still checks both sides of the limit |
| `IdKindScenarioTest` | b9d7c08 allowed 45 minutes for the purge of deleted IDs | 11c6a76 removed the allowance again, and added string IDs |
| `ReplicaHostTest`, expiry of producers | 26 hours of ticks instead of a pause of 26 hours | The pause only shortened the test, and a pause no longer advances a range's clock |
| The simulator's checks | None changed. `WITNESS_DELAY` is still absent, and `AvailabilityCheck` exempts only a logged promotion | |
| The simulator's workload | Suppressions, prefix drops and idle drops take 2 of the 15 in 20 draws that were updates. One seed in 12 has CPU costs and log-normal delays instead of uniform ones up to 5 ms. One in 4 evicts every tag | More cases under the same checks and timeouts |
| `RandomHistoryTest`, `RangeStoreTest`'s concurrent readers | Add evictions, evacuations and a leak check | Stricter |
| `BulkPacerTest`, `WorkerPinningTest`, `TagCacheTest`, `EvaluatorBalancerTest`, `IntersectionNodeTest` | Deleted with their classes | `SchedulerTest`, `NodeScoresTest` and `EvaluatorTest` cover the replacements |
| `SchedulerTest`, new since 61326fa | 82eb8ea lowered the shares in an overload from 15% each to 3% for bulk work and 10% for maintenance | A change of the product's policy; the bounds are as tight |

### Faults of segment files

| Fault | Tests |
|---|---|
| A zeroed page of a leader's file | `SegmentDamageTest` on real processes; `SegmentFileTest.noReaderGetsAPageThatFailsAfterTheLoad` for a cold tag |
| The same only during a save, then a backup | Had no test of a whole replica, and `SegmentDamageTest` saves a resident tag. Added: `SegmentLifecycleTest.pageThatIsZeroedOnlyDuringASaveOfAColdTagReachesNoReplica`, and a backup and restore in `SegmentDamageTest`. `BackupFormatTest` covers a backup of a cold tag |
| EIO on a segment, the log or `log-end` | `SegmentLifecycleTest.rebuildsAReplicaWhoseSegmentIsUnreadable`, `DiskFaultTest.recoversFromAnUnreadableFileAndReportsIt`; on a simulated disk only |
| A corrupt segment of a stopped node sets the metric | `DiskFaultTest.reportsASegmentThatIsFoundDamagedAtTheStart` |
