# A first load onto 990 nodes failed for lack of addresses

Found by a developer (a model) who repeated [the failed first load](../scale-runs.md#990-machines-the-first-load-failed) in the simulator.

**Method.** A variant of `testkit/simulate --scale 990`: the costs of `CostModel.SMALL_VM` at half the speed, and right after the founding every node prepares an import of its share of 400 million users and 40 GB.
It then writes one update with a timeout of 30 s, without a retry. The ranges stay nearly empty. One seed.

| | Failed imports | Most replicas on a node | Nodes listed as down |
|---|---|---|---|
| Before | 106 of 990, with "no leader with a majority" | 16 | 3 after 35 s |
| After | 0; all ended within 35 s, and 20 counts were exact | 18 | 0 |

**Cause.** The controller sends at most 100,000 directory entries per second, so 990 nodes take over 10 s to learn the member list, and longer while ranges change. The reply to a prepared import, and every refresh, had routes but no members.
A node then knew the right replicas without their addresses, could send them nothing, and took them for lost after 1.4 s. The same window opens whenever many nodes join.

**Wrong guess.** That the leader search judged a fresh route by the silence of a stale one. A trace showed the right route from the first round, and no reply.

**Fix.** A partial delta includes the members of its routes. The message is unchanged.

**Cost.** Three more entries in a reply that the limit has cut, and up to the member list in a refresh of all routes.

**Limits.** The real load had the same error, but also 130 replicas on one node, which [earlier changes](../placement-policies.md#a-first-load-onto-hundreds-of-nodes) removed. It has not been repeated on 990 processes.

**Test.** `PartialDeltaTest` failed without the fix. A scenario with one import on 600 simulated nodes passed without it and took 10 s, so it was not kept.
