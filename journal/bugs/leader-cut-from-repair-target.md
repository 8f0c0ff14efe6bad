# A leader that was cut from the only repair target never rebuilt the replica

**Found by** an independent tester (a model), area `core2`, by reading; confirmed in simulated time.

**How it showed.** Of four nodes, one follower died, and the link between the leader and the only spare node was cut. The range still had the dead voter after the first attempt's timeout.

**Cause.** A timeout counts against the target, which helps only if another one exists. Each attempt kept the leader, and only the leader sends a replica.

**Fix.** When a repair times out before its target votes, the leader removes the learner and transfers its leadership to another active voter that is in sync. The next attempt starts there.
The system range is exempt: a new controller would forget which targets have failed, and a node that its leader cannot reach is `down`, so it is no target.

**Cost.** The first attempt still takes its 3 minutes. A repair that times out for another reason costs one needless transfer.

**Test.** `CutRepairTargetTest`.
