# A resumed relay locked a tag

Found by an independent tester (a model), area `large-cluster`.

A paused relay forwarded the `Begin` of a save that had finished through its substitute. That opened an operation which no node drove, and the next save got 429.
The tester also suspected that a late `Begin` of a replace aborts its retry. A test confirmed it.

**Cause.** The registry recognizes a copy of a `Begin` only while its operation is undecided.

**Fix.** The first range's leader remembers its last 4,096 admissions by attempt ID, and repeats the reply instead of logging the copy. The sender cannot tell that from a delayed reply.
The leader forgets an admission when its operation expires, since that coordinator may never have received it. No format changed.

**Limit.** After a change of the leader, or if no copy was admitted before, a late `Begin` still holds its locks until they expire after 3 s, or makes a retry fail with a retryable error.

**Tests.** `TagLockOrderTest.aLateCopyOfBeginLocksNothing` and `aLateCopyOfBeginDoesNotAbortTheRetryOfAReplace`.
