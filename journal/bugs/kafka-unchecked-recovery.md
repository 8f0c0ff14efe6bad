Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A Kafka group skipped records after a rollback that its commit could not show

**Found by** developers (models), as the open cases of [two](kafka-reset-after-rollback.md) [earlier](kafka-false-stop-behind-commit.md) fixes.

**How it showed.** The cluster started from copies of its disks. The consumer passed over the lost records and exited with 0 if the last commit was a reset, or of 69a9d54 or
another tag prefix, or had passed a claim whose records were deleted. After a reset to the cursor, a late request could make one range ignore the replay.

**Cause.** The only evidence was the cursor's sequence in the commit. Without it, a rollback looks like a deliberate skip, an upgrade, a change of the token or an outage.
The earlier verdict, that these cannot be told apart, considered only what the consumer sees. The cluster knows: a range continues from copies only through a `Reconcile` entry.

**Fix.** That entry always raises `recovery/operation-id` in the first range, which `/v1/cursor` now returns as `recovery_epoch`. The cursor and the commit store it. If it has changed,
only a commit with the cursor's sequence lets the group continue, and only if its claim can be repeated. The next cursor write then stores the new epoch. The commit's copy covers a tag prefix
that has no cursor yet, and counts only for its own group, so that offsets can be copied to a new one.

| Rejected without being built | Why |
|---|---|
| Stop at every foreign commit ahead of the cursor | It breaks the documented forward reset, and a change of the tag prefix |
| Stop at every change of the epoch | A planned move to new disks would need new groups, although their commits prove that nothing is lost |
| A new cluster ID after a copy | The ID is in every node's identity and handshake, and ranges recover one by one |

**Tests.** In `KafkaIngestTest`, `rollbackIsDetectedAfterAReset`, `rollbackIsDetectedAfterALegacyCommit`, `rollbackIsDetectedAfterACommitOfAnotherTagPrefix`,
`rollbackToAClaimIsDetectedAlthoughItsRecordsAreDeleted` and `resetAfterARollbackSkipsNothingInARangeThatNoProbeReaches` were expected to fail. They imitated a rollback only by
rewriting the cursor, and now also report a new epoch and require the error twice. `CursorRecoveryScenarioTest` shows that the cluster does report one, and none after a split, a move or a power loss.
`rollbackIsDetectedByATagPrefixWithoutACursor` is new, and `recoveryWithoutALossStopsNeitherTheGroupNorALaterReset` guards the other side.

**Cost.** An optional field in `CursorReply`. After a move to new disks without a loss, a group stops falsely if it is reset, expires or changes its prefix before each of its partitions has stored the new epoch.
A partition does that at a consumer's start or with its next record.

## What cannot be fixed

| Case | Why | Test that is expected to fail |
|---|---|---|
| The copy has no cursor, and the commit is a reset or of 69a9d54 | Neither system then has a trace of the group's run with cursors. The state equals that of a new group with chosen offsets, which is the remedy, or of an upgrade | `rollbackIsDetectedAfterAResetIfTheCopyHasNoCursor` |
| The disks are rolled back in place, with reboots | The cluster itself takes that for a power loss, so the epoch stays | `rollbackInPlaceIsDetectedAfterAReset` |

## Still open

A running consumer that sees a new epoch trusts the cursor's sequence. It misses one request if the copy was made between that request's claim and its arrival, and the cluster then failed between
its acknowledgement and the next cursor write. A consumer that starts afterwards repeats the claim. `rollbackToAClaimIsDetectedByARunningConsumer` is expected to fail; no run on real processes has shown it.

| Not built | Why |
|---|---|
| Exit at a new epoch | The cursor has passed the request by then, so the next start would continue |
| Send the request again | A crash before that still loses it, for the same reason |
| Let the cluster refuse a cursor write that names an old epoch | Exact, since the consumer would reload and repeat the claim. It changes the request and the comparison on the leader, and there was no time to test that |
