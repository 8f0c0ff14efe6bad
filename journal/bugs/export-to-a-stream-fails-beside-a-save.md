# An export to a stream failed if one of its tags was saved

Known since [the nodes' fix was undone](kept-versions-of-plans.md), after the finds of an independent tester (a model), area `read-fixes2`.

**How it showed.** `orthant export` wrote 40 ranges to a pipe. A save of the tag after the first bytes ended it with `tag_incomplete`.

**Cause.** The clients passed on each part as it arrived, so they could not start again. A slow reader also delayed the later parts, which lengthened the time in which a save was fatal. Python's `iterate_users` did not even start again before its first ID.

**Fix.** Both clients hold back the parts until the last has arrived, so a 409 starts the export again, as it does for a file. The third attempt reads one stream. The nodes are unchanged, and keep nothing for a plan.

| Other fix | Why not |
|---|---|
| Keep the replaced version on the nodes | Returned deleted users and exhausted the heap |
| Always read one stream | Fails with any fault of its node, which is more frequent than a save, and passes through one node |
| Open one stream as a standby | Each export would pin all ranges, and an unread stream ends after 5 minutes |
| Hold back without a limit | The temporary directory may be in memory or have a container's quota, so exports that work today could end their process |

**Cost.** The first ID of an export with several parts arrives only after the download of all of them, or of 256 MiB. That much passes through the temporary directory, also for the command line's `--output`.
The download and the caller's work no longer overlap there. I did not measure that.

**What remains.** Beyond 256 MiB, or if less than 1 GiB of temporary space would stay free, the client passes on what it has, and a later save fails the export as before. In Java and the command line that is about two billion dense integer IDs.
Text reaches it sooner: about 25 million integer IDs in Python, or 7 million UUIDs. `TagVersionsInReadsTest.anExportByPartsOutlastsASave` shows the nodes' side of it, and is still expected to fail.

**Tests.** `ExportTest.streamGetsOnlyTheSecondPlanIfTheLastPartIsOutdated` and Python's `test_iterates_only_the_second_plan_if_the_last_part_is_outdated` failed without the fix. One more test in each client checks that an export which
cannot hold back its parts fails without repeating an ID. `OrthantClientTest.repeatsAnOutdatedExport` and `test_export_never_mixes_two_saves` expected the error, and now expect exactly the IDs of one later version.
On a real node, the export above exited with 1 before the fix, and delivered one whole version after it.
