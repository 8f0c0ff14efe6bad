# A split at a limit ended with a timeout that named no limit

**Found by** an independent tester (a model), area `operator`.

**How it showed.** At the limit of tags times ranges, `split` got 504 "it may still take effect". An import waited up to 45 s for such splits before it wrote.

**Cause.** The leader refused with the same outcome as during a move, and told the controller nothing.

**Fix.** The leader reports a refusal at the limit of tags or of producers. After 5 s of uninterrupted refusals during a command, a split gets 413 with the limit's name, and an import goes on without that split.
Failing at the first refusal would break a split that follows a drop of tags, which takes seconds to free their space.

**Cost.** One new message, `SplitRefusal`. With a leader or controller of the previous release, the timeout remains. Each part of an import still waits 5 s.

**Tests.** `PendingSplitTest.splitThatALimitRefusesNamesTheLimit` and `importStopsWaitingForASplitThatALimitRefuses`. `TagLimitTest` and `ProducerTableSplitTest` now expect the specific outcome instead of `BUSY`.
