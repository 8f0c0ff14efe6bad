# A slow restore lost its first tags to a retention rule

**Found by** an independent tester (a model), area `operator`.

**How it showed.** With a rule of 60 s and a restore of 75 s, the first file's tags were dropped 2 s after the restore had returned.

**Cause.** A load stamps its tags with the range's clock, which runs on while the range is closed.

**Fix.** Opening a closed range stores the clock as `restore/opening-clock`, and the scan for idle tags reports at most the time since then. Stamping all tags at the opening
would rewrite every directory entry in one log entry, and replicas of the previous release would not do it.

**Cost.** One metadata key. A replica of the previous release stores none, so a restore during a rolling upgrade is not covered.

**Test.** `RestoreOrderScenarioTest.idleTimeOfRestoredTagsStartsWhenTheRangeOpens`.
