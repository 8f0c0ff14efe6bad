# Which cluster owns a data set

## The problem

A restore cannot tell a disaster from a test, and [took every copy for a successor](bugs/test-copy-damages-backups.md). The opposite default would let a real successor's erasures miss the earlier backups.

## Options

| Option | Verdict |
|---|---|
| Every restore needs `--take-over` or `--new-data-set` | The simplest, but each disaster script of 0.4.0 would fail in the disaster |
| The owner writes a heartbeat, and the restore compares its time | A clock decides, and a bucket with versioning keeps every beat. A stopped original still loses its data set |
| A superseded cluster stops writing erasures and backups | A test restore during a maintenance stop would end production's backups |
| A cluster that is found to be a copy moves to a new data set | Its backups until then would miss its later erasures |
| **The restore writes a claim, and a running predecessor objects** | No clock, and one mechanism also covers an original that returns later |

## Design

`DataSetClaims` are empty files, so one listing reads them all, and no write replaces another. An objection within 5 s refuses a restore that has neither option.

Silence proves nothing, so a claim without `--take-over` never permits the deletion of another cluster's backups. It does make its erasures apply, since otherwise erased users would return after every plain restore.

A late objection has two readings: a test copy beside a stopped original, or a lost cluster whose machines have come back. Omitting the successor's erasures leaks in the second, and applying them loses users in the
first. So the restore is refused, and the operator decides. Backups that begin after the objection are not affected; otherwise a living copy would fail each verification, and so end the pruning. That one comparison uses the clock.

Every cluster keeps writing its erasures and backups. A restore selects the erasures by the order of the claims.

## Costs and limits

- A restore with neither option waits 5 s, unless the data set has no other claim.
- One listing every 2 s: 1.3 million requests a month on an object store.
- After a plain restore, or one by 0.4.0, the predecessor's scheduled backups stay until someone deletes them.
- A cluster of 0.4.0 never objects, and a read-only location takes no claim. A copy's erasures then apply as before.
- A cluster on copied disks has the original's ID.

Nothing is added to the log or to messages, so no feature version is needed.
