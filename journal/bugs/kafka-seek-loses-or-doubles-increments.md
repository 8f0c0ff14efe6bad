# A documented seek lost or doubled increments

**Found by** an independent tester (a model), area `connectors`.

**How it showed.** A seek back over a `put` and an increment left 100 instead of 105. `--to-group-offsets` with a new token after a kill gave 750 instead of 640. A seek to a future time applied earlier events.

**Cause.** A replay withheld increments but repeated the updates that overwrite them. Commits lag, and a new namespace knows nothing of what is applied. A time without a record meant the end of the log.

**Fix.** `ReplayCheck` reads the repeated records, and refuses with the choices if an increment follows an overwrite of its pair, if only some ranges have passed one, or if another namespace may have applied one. An orderly exit marks
its commit as final, and the next process replaces that commit before its first request. Commits name their namespace, and a seek claims a missing or foreign one, so a consumer with an earlier or another token exits. A future time is refused.

**Missed at first.** A tester of this fix (a model) stopped a replay in order, and then sought `--to-group-offsets` with another token: 20 instead of 10. The commit was final because all ranges had its offset, although later records
had applied before the seek. A commit below the end of a replay is no longer final.

**Costs.** A seek back reads its span up to twice. Aborted records and profile rows can refuse a seek needlessly. After an orderly exit, a start waits for one commit. A past time in a partition whose producers lag only gets a warning.

**Rejected.** Repeating an increment once its pair is overwritten: that set would have to survive every restart of the replay. Refusing each partition without a record from a past time: idle partitions are ordinary.

**Tests.** In `KafkaSeekTest`: `seekBackIsRefusedIfItWouldUndoAnIncrement`, `seekToTheCommitNeedsAFinalOneIfIncrementsFollow`, `commitWithinAReplayIsNotFinal`, `seekToAFutureTimeIsRefused`, `consumerWithOtherStreamsThanTheSeekDoesNotStartAtZero`. `KafkaRightsTest.earlierTokenDoesNotRepeatWhatALaterOneHasApplied`.
