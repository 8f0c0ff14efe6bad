# An overflow of a partition's previous owner was lost, and that of a deleted stream reported again

**Found by** an independent tester (a model), area `connectors`. Another found the second case in `histories`.

**How it showed.** A request that applied after the next owner's start left no dead letter. A repeated advance of a recreated stream listed an overflow for an increment that had applied.

**Cause.** Markers were read only at a start, and the next overflow replaced them. A range kept a source's record of overflows through later writes and its deletion.

**Fix.** A writer that sees an offset which it has not sent reads the markers before its next request. A new write without an overflow removes the record of its number, and a deletion that of its stream. These records only shape replies, so this needs no feature version.

**Costs.** One read of all ranges per foreign advance. While a range has records of overflows, each write with increments searches their text, of at most 256 KiB.

**Rejected.** Merging markers in the range: that changes the replicated state. **Still open:** an increment during a replace is judged by the replaced value alone. Aborting the replace from an update is unsafe once other ranges may have
committed it, so the fix needs a flag in the staged operation, and a vote before the commit.

**Tests.** `KafkaValuesTest.overflowOfALateRequestOfThePreviousOwnerIsReported`, `StreamsApiTest.repeatedAdvanceOfARecreatedStreamHasNoEarlierOverflow`; `ImportOrderScenarioTest.incrementDuringAReplaceIsAppliedOrReported` is expected to fail.
