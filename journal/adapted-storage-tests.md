# Tests that the storage rewrite adapted

The fault tests should pass unchanged on the new storage. A model that had not written the changes compared commits 6d6d642 and fdabbd0.

| Test | Change | Verdict |
|---|---|---|
| `DiskFaultTest`, damaged only replica | Put back only the files that still existed | Original restored. It now passes because `SimulatedDisk.setContent` can recreate a deleted file |
| `ReplicaHostTest.heapOverheadOfSparseIdsDoesNotCountAsStoredBytes` | The limit was a fifth of the heap delta, and is 8 bytes per ID | Kept: the heap delta is gone, and the test injects no fault. By calculation it is stricter, since a chunk was charged at least 80 bytes, or 16 per ID after the division |
| `SegmentDamageTest` | Accepts a replaced file as well as a quarantined one | Kept: it is new with the rewrite, and checks exact counts and the saved tag through every node. It does not prove a quarantine, and takes no backup |
| `RowDictionaryTest` | 3 seeds instead of 6 | Restored |
| `DirectoryDiskTest`, `TagStagerTest`, `UpdateBatchTest` | Assertions on mappings, compaction and chunk counts follow the removed methods | Kept |
| `BackupTest`, `ApiContractTest`, `StagedCommitScenarioTest`, `SharedTagWorkload`, `api_statements.py` | New format version, response type and operand limit | Kept: as strict |

The rewritten unit tests of `bitmap` (`RangeStoreTest`, `RandomHistoryTest`, the evaluator's tests), `QueryResultsTest` and `ImportReadersTest` were not reviewed.
