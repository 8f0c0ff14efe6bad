# Saves were slow once ranges held thousands of records

Superseded by the [tree of records](../tag-intervals.md#records), which also shares records between ranges that differ.

**Found by** an independent tester (a model), area `heap fixes`. It is a regression of 8bf8af6d, which [shares equal maps of records](retention-drop-exhausts-heap.md) between ranges.

**How it showed.** With 3,000 records in 64 ranges on one node, 200 saves by 8 clients took two to four times as long as before.

**Cause.** `RecordMaps.internMap` compared two maps per range and save, under one lock. `TreeMap.equals` searches the other map for each key, which took half of the samples of a profile. Hashing, the other suspect, took 4%.

**Fix.** The maps compare their entries in one pass. `TagVersions.retainAbove` copies a map only if it deletes a record.

| Build | Three rounds of 200 saves | CPU time |
|---|---|---|
| Before 8bf8af6d | 3.4, 2.3 and 2.0 s | 10.1, 6.3 and 5.3 s |
| 280c2405, with the profiler | 11.2, 9.5 and 9.5 s | 28.9, 18.3 and 17.2 s |
| With the fix | 3.2, 2.0 and 1.8 s | 9.6, 5.6 and 4.4 s |

Each build ran once, and the two changes were measured only together.

**Test.** `RecordMapsTest.comparisonOfRecordsLooksUpNoName` fails without the fix. `recordsWithEqualHashCodesAreNotConfused` checks the comparison.

**What remains.** The records of completed operations are in no heap budget, and ranges that differ in one record share none. `rangesThatDifferInOneRecordShareTheOthers` is expected to fail.
A lower `MAX_RECORD_COUNT` on small heaps would fail exports sooner, and make replicas differ by their heap. A persistent map would share the common records, but needs a new library or data structure in the replicated state. Neither was built.
