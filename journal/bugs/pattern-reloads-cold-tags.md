# Counts of a pattern over evicted tags all timed out

**Found by** an independent tester (a model), area `storage`. It remained after [the bound on a query's memory](reads-exhaust-memory.md).

**How it showed.** With a budget of 64 MiB, 60 concurrent counts of `ANY(t*)` over 15 tags of 8 MiB all got 504, three times in a row.

**Cause.** A pattern opens its tags for each window of 64 tiles, so that its memory does not depend on their number. Opening a cold tag loads all of it, which made 16 loads per tag.

**Fix.** `ColdMatchCounts` adds each such tag once to a saturating count per row of the whole range: one bitset for a union, and one per binary digit for a threshold.
Each window reads those bitsets in place of the tags. They are reserved like other scratch memory.
Named tags in a threshold, a nested expression or an export had the same mistake. A pass now keeps up to 64 MiB of them open.

**Rejected.** Keeping the loaded tags for the whole pass takes memory for each of them. Loading only a window's part still reads all edits of the tag each time.

**Failed attempts.** The first version took a tag for one that stays cold if the budget had no room. The unit test passed with its budget of 0, and the real nodes were as slow as before:
eviction keeps 4 MiB free, and a tag has 8. I then blamed starved threads, and the cost of single accesses to native memory; rewriting the addition changed nothing. A profile showed the old loading code.
Now the room must fit a bitset of the range, and a tag that is still cold after the first window is added in any case.

| Three nodes on four shared cores, one run each | First version | Fix |
|---|---|---|
| One count, s | 3.6 to 4.2 | 0.12 to 0.21 |
| Answers of 60 concurrent counts within 5 s, in three rounds | 0, 0, 2 | 28, 60, 60 |

**Cost.** With less room than one bitset, a pattern makes no tag resident. Beyond 64 MiB of counts, or of named tags, in one expression, cold tags are still loaded for each window.
The original script, on nodes without a warm-up, got 4, 60 and 60 answers.

**Tests.** `ColdTagLoadTest.patternLoadsEachTagOnce` and `stepsOnNamedTagsLoadEachOnce` failed before the fix. `thresholdsOfColdPatternsMatchAModel` fails without the saturation.
