The upgrade with a full stop has superseded "The other direction" and "Not fixed"; see [feature-version.md](../feature-version.md).

# An import took effect again after an upgrade

**Found by** an independent tester (a model), area `operator`, on real processes, from both releases.

**How it showed.** The release acknowledged an import, and a user of it was deleted. After the upgrade, the repetition of that import brought the user back.
The repetition of a replace with sequence 1 overrode the same producer's replace with sequence 2.

**Cause.** The releases record an import under `ID/import-N`. [The fix of the order of imports](import-not-ordered-with-its-producer.md) renamed those lanes, and moved
a replace to `ID` itself. Nothing read the old records, which the ranges hold for 25 hours.

**Fix.** The leader refuses a batch, or the staging of a replace, with 409 if any of the 16 old lanes holds that sequence or a higher one. It looks at its applied table and its own
unapplied proposals, and answers `BUSY` until it has applied what it inherited. The state machine is unchanged, so replicas of both versions and a replay apply each entry as before.

| Other option | Why not |
|---|---|
| Acknowledge the batches that the old lane has passed, and apply the rest | It needs equal batches for equal input. The readers have changed, and so has the order of zip entries. A wrongly skipped batch would be lost with status 200 |
| Rename the records at the conversion | 69a9d54 is upgraded one replica at a time, so the tables would differ |
| Compare updates, saves and drops with the old lanes too | The releases did not order those with imports, and their own records still stop their duplicates. It would add 16 lookups to each update |

**Costs.**
- A repetition with the same sequence gets 409 instead of 200, also if the first attempt was incomplete. The message says to use a higher sequence, as the clients' retries do anyway.
- 16 lookups per batch and range.
- A client's own ID `x/import-3` looks like a lane of `x`. If its sequence leaves the remainder 3 by 16, it refuses those imports of `x` whose sequence is at most its own divided by 2^32.
  For a counter, that is sequence 0 only. The releases had the same collision, and skipped batches silently.

**The other direction.** An import through an upgraded node, repeated through an old one, applied again too. At first this stayed open, because the old node's batch looks like the update of a client with the ID `x/import-3`.
An upgraded leader now refuses such a batch with 409 if a new lane of `x` has that sequence or a higher one, and the staging of a replace if `x` itself has. Later steps of a replace are never refused.
The price is the collision: while `x` has imported within 25 hours, that client gets 409 for sequences with the remainder 3 by 16. The releases skipped data silently in this collision, and the API's manual now names the IDs.
On real processes with one node of 69a9d54, the repetition of an import and of a replace brought a deleted user back before, and gets 409 now.

**Not fixed.** A leader of 69a9d54 compares only equal names, and cannot be changed. CHANGELOG.md says to pause imports for that time. `LegacyLeaderTest` appends an entry as that leader does, and is expected to fail.

| Option for an old leader | Why not |
|---|---|
| Refuse imports on upgraded nodes until all nodes are upgraded | It would close the gap, but nodes do not know one another's releases, least of all that of a stopped node. That is a new mechanism |
| Also record each import in the 16 old lanes | The check above would take those records for an old import, and refuse the import's own batches and every retry. It also doubles the producers per import |
| Decide in the state machine | Replicas of the two versions would diverge |

**Tests.** The three cases of `ImportOrderScenarioTest` with a legacy import, batch or replace failed without the fix. The tester's script passes for both releases.
`repetitionThroughALegacyNodeDoesNotApplyAgain` failed until the other direction was fixed. Two more cases cover a new leader and a replace.
