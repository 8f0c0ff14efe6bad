# `deploy/cluster restart` dropped `--backup-dir`

Found by an independent tester (a model), area `operator`.

The documented `restart --heap 2g` started every node without the location. Later erasures never reached it, nor did their gap, so a restore brought the users back.

**Cause.** The script kept no options. `--anchor-dir` and `--data-dir` were dropped too, also by a `start` after a `stop`.

**Fix.** Each host stores the options after a successful start, and a call changes only those that it names. Replacing all stored options by the given ones would not do: `restart -- --warm-up 30`
would drop the location again. The script of 0.4.0 stored nothing, so the restart of an upgrade takes `--backup-dir` from the running process.

**Cost.** Omitting an option no longer resets it.

**Tests.** `DeployScriptsTest.restartKeepsTheOptionsThatItDoesNotName` and `restartKeepsTheBackupLocationOfANodeWithoutStoredOptions`.
