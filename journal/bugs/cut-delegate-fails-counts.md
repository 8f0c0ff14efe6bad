# One delegate with two cut links failed the counts of every node

Found by an independent tester (a model), area `large-cluster`.

A root or aggregator lost its links to two replicas of a range, and reported `range_unavailable` after 0.4 s. Its callers took that as final and cancelled
their substitutes. With one `--zone` for all nodes, 30 of 30 counts failed, since no substitute was in another zone. With three zones, every count failed that took over 0.35 s.

**Cause.** A node that cannot reach a majority proves nothing about the range.

**Fix.** A delegate sends a stall notice before any error that its own links could explain, and its caller defers such an error. The error stands only when no other delegate
makes progress and the caller's own probes reach no majority either. Otherwise the caller reads the slice itself. A zone that all nodes share counts as none.

**Rejected.** Letting every caller run its own round before it fails. That adds the 1.5 s of failure detection to each real error, and 200 entry nodes would overload the ranges that still work.

**Failed attempts.** The first version probed only after the error had arrived. With a timeout of 32 ms, real errors came 8 ms later than `StalledDelegateTest` allows. With twice the adaptive
timeout, about 12 ms, all simulated tests passed, but on 36 processes with two or three cut aggregators 2 of 83 counts failed. The probes now start when the last substitute stalls, and have 250 ms.

**Cost.** Probes of the slice's voters while two delegates stall. With two cut delegates of one slice, the first counts take up to 2 s, until one of them reports the error.

**Limit.** An entry node does not check the error of a root that has confirmed it with two aggregators and its own probes.

**Test.** `CutLinksTest.countsSucceedBesideDelegatesThatReachNoMajority`.
