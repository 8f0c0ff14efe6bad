# Unmerged drafts

These drafts are unfinished and have not passed the full checks, so they are in the history only. Each commit holds a tree on an older base.
Restore one with `git diff --binary BASE COMMIT | git apply --3way`.

| Draft | Commit | Base |
|---|---|---|
| More kinds of ID in the tests and the benchmark | 255cf40 | 43cda2d |
| One scatter-gather with stage timers, and three loosened tests | e78a1d9 | 5420fd7 |
