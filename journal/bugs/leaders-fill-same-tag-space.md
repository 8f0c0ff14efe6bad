# Several leaders filled the same free space for tag names

Known since the [limit of tag names](unlimited-tags.md) exists; its author (a model) had left a test that was expected to fail.

**How it showed.** Two leaders each admitted 12,000 new names at the same moment, and their common follower, with space for 16,000, held 48,000 against a limit of 40,000.

**Cause.** A node reported its free space, and each leader took all of it as its own. A follower cannot refuse, since its range would stop.

**Fix.** A report also has the number of nodes that lead the sender's ranges, and each leader may fill that fraction of the free space. A write above the share asks the members for
all of it (`TagClaim`), and is refused as busy until they agree. A member first tells the other leaders to create no names, and grants 0.2 s later, when what they had admitted has arrived.
The lowest node ID wins on every member, so no two leaders wait for each other. A claim ends a second after its last request.

The first version passed in simulated time and failed on real processes. Two leaders there had only followers in common, which were below half of their limit and so sent no report.
A node with several leaders now reports twice a second.

**Rejected.**

- Shares alone. A write that fits would get 413: with three leaders, any that has over a third of the free space, such as the first batch of an import on a small heap.
- A reservation for every write that creates a name. It would be exact, but adds a round trip and the lookup of every name to the update stream.

**Cost.** Nothing while one node leads all ranges of a group. Otherwise a write above its share waits 0.3 s, and other leaders' writes of new names wait for a second more. With more than two leaders, names are looked up for smaller updates than before.
One new message and three fields of `LimitReport`; a node of 69a9d54 skips both.

**What remains.** The free space is a measurement, so names that a node has yet to apply are not in it. A node that lags by more than a claim's delay, or is down, can still end above its limit. So can one
with a smaller heap than its only leader, since it reports only from half of its limit on.

**Tests.** `TagLimitTest.concurrentLeadersKeepAFollowerWithinItsLimit`, which was expected to fail, and the three cases after it.
