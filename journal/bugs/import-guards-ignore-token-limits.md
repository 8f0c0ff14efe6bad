# The command's guards ignored the limits of its token

**Found by:** An independent tester (a model), area `clients`.

| Symptom | Cause | Fix |
|---|---|---|
| With a token that adds only known users, `--replace-prefix` of unknown IDs emptied the prefix and succeeded | The guard counted the input's pairs, and the ranges skipped them later | It multiplies them by the share of known users, from all pairs up to 50,000 and from a sample of that size above |
| Under a minimum audience size, that guard and a first load of `--tag-columns` ended with a stack trace | Both needed counts that were withheld | The guard uses a lower bound. The first load passes if the column has no tags, and otherwise asks for a mode |

Asking for every user would send all IDs of the input as JSON, for a threshold that needs no such precision. Suppressed users still count for a token that may add users.

**Cost.** With such a token, the guard reads all sorted pairs instead of stopping at half of the current ones.

**Test.** `ReplacePrefixTest.shrinkGuardCountsOnlyTheUsersThatTheTokenCanAdd` and `importsWorkUnderAMinimumAudienceSize`.
