# Unmerged drafts

This draft is unfinished and has not passed the full checks, so it is in the history only. Its commit holds a tree on an older base.
Restore it with `git diff --binary BASE COMMIT | git apply --3way`.

| Draft | Commit | Base |
|---|---|---|
| One scatter-gather with stage timers, and three loosened tests | e78a1d9 | 5420fd7 |
