Superseded by [forced-recovery.md](../forced-recovery.md).

# A recovery committed a split that the range had overwritten

**Found by** the simulator, seed 5962 at commit fa90885.

## How it showed

After two disks were lost, a chunk had 2 of the 12 markers that an intact replica had.

## Cause

A leader appended a split at chunk 3 and was cut off. The others overwrote that entry, and split at chunk 2. The left half then lost both newer replicas, so it
continued from the former leader's log, and committed the stale split with it. That created a range at chunk 3 from old data, inside the intact right half. The intact half
needed a recovery too, learned the new bound, found a replica beyond it, and gave up its own newer data.

The [reconciliation](../reconciliation.md) looked for splits that a log lacks, and never for one that only this log has.

The first guess was a parent that [missed a split](missed-split-has-no-log.md) and was overwritten. The trace showed a bound that no request had completed.

## Fix

The candidate compares each uncommitted split with the replies. It is stale if a descriptor of at least its generation spans the bound, or if the term history of a replica inside the
parent lacks the entry. The second rule covers a retry at the same ID. A stale split proves a loss; with the option, the candidate drops its log from there and campaigns again.

Dropping every uncommitted split was simpler, since the reconciliation repeats a real one. But the entries after a real split may be acknowledged writes.

## Cost

A survey covers the applied bounds of a log, and each replica in a reply has its term history.

## Tests

`DataLossScenarioTest.recoveryDoesNotCommitASplitThatWasOverwritten`, which replaces the test of that seed.
