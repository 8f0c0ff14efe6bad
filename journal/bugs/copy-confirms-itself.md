# A copy of a node confirmed its own address, and then ignored every notice

Found by an independent tester (a model), area `last-fixes`.

**How it showed.** A copy of n3 started while all nodes were paused for 9 s. Afterwards the peers refused it twice a second, but it kept running, ready and without a `duplicate-node` file.

**Cause.** After 5 s without a controller, a node issues a record for its own address, which [counts only once a peer has returned it](stale-peer-stops-replacement.md). But a node without a controller
pulls the directory from a random member, which can be itself. Its own reply made the record count, and every notice looked outdated.

A restart did the same, since the record was stored and every stored record counts. It also replaced the original's address, which the next start should probe.

**Fix.** A node ignores a directory that comes from its own node ID. That also keeps the original, as a seed of the copy, from adopting and spreading the copy's record. Until a peer has returned
a renewed record, its predecessor is stored.

**Cost.** None; no format changes.

**Tests.** `DuplicateGuardTest.renewedRecordDoesNotCountWhenTheProcessPullsItFromItself` and `renewedRecordCountsAfterARestartOnlyIfAPeerHasReturnedIt`.
