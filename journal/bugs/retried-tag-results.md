# A retried drop printed 0, and a retried save lost its warning

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** When a proxy cut the first response, `drop` printed 0 for three dropped tags, and `save --allow-unknown-tags` did not name its misspelled tag.

**Cause.** The duplicate of a committed request runs no trial and lists no tags, and was answered from the empty results.

**Fix.** A duplicate save that allows unknown tags runs its trial after the commit. A duplicate drop has `"repeated": true`, which the clients report as an
unknown number. The exact number would have to be stored with the commit, in the log and in every snapshot, for a value that only informs.

**Cost.** Callers of `dropTags` and `drop_tags` can get -1 or `None`. The late trial sees the tags of its own time, so it does not name a save's own target that was unknown before.

**Tests.** `StagedCommitScenarioTest.retryOfACommittedSaveNamesItsUnknownTags` and `retryOfACommittedDropReportsAnUnknownCount`, `CallOutcomeTest.reportsAnUnknownCountForARepeatedDrop`.
