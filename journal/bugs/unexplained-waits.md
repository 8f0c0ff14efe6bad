Superseded by [replica-identity.md](../replica-identity.md).

# Two kinds of unavailable range had no diagnosis

**Found by** an independent tester (a model), area `recovery-fixes`. In both, all nodes were `up`, requests got 503, and no node logged an error.

| State | Cause | Fix | Test |
|---|---|---|---|
| A node reboots while a peer's disk is stalled | The wait named only nodes that send no frames. The stalled node sends them and grants pre-votes, but cannot store a vote | An unverified replica notes which voters have stored a vote. After the grace period without a leader, it names the others | `RebootTest.errorNamesANodeWhoseDiskIsStalled` |
| No member of a range has a replica left | Both reporters run on a replica | The controller logs each minute the ranges that have had no leader for 30 s although all their nodes are up | `DataLossScenarioTest.controllerLogsARangeWithoutAnyReplica` |

Both tests failed without the fixes, which change no format.

## What remains

- If the rebooted node is no candidate, it sees only the candidates' votes. With four voters it may name a healthy one too.
- The controller cannot tell a range without replicas from one that waits for another reason, so its message refers to the nodes' logs. The client's error names no cause.
- The left half's snapshot still replaces the parent that held the last copy of the right half; see [the reconciliation](../reconciliation.md#what-remains).
