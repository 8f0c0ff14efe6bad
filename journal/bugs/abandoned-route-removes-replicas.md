Superseded by [forced-recovery.md](../forced-recovery.md).

# The route of an abandoned half removed all replicas of a healthy range

**Found by** an independent tester (a model), area `cluster fixes`.

## How it showed

A [lost right half](second-step-revives-right-half.md), [100, end), took a second step on three other nodes. Its parent had split at 150 since the first step.
After the logged remedy, `--accept-data-loss` on all nodes, all replicas of range 150 were quarantined. Its route named nodes that had none.

## Cause

The half's descriptor had the highest generation, so it replaced the route of range 150 too. The parent took back only [100, 150). The replicas of range 150 saw a route without them,
no member of it knew the range, and they took that for a removal that all members had lost.

The scenario test showed a second way. The half learned the bound at 150, and repeated that split from its own data before the parent had stopped it. The remedy then kept that range.

## Fix

- A replica is not quarantined for a route that follows a later step than its own and that no member confirms. It starts a reconciliation instead (`RemovalChecker`).
- If all nodes have answered, and no replica with the range's first ID has that step, the route removes no existing replica. With the option, the range continues above the route's generation (`ReconciliationPlanner`).
  A survey's reply therefore includes the replicas that span the range.
- A range repeats a split only 3 s after it has published its own route, and a stopped or superseded one does not split.

`RouteTable` is unchanged. The same replacement of routes stops a lost half that has no step of its own, and descriptors do not tell the two cases apart.

## Cost

A range that learns a bound from an abandoned history splits 3 s later, for each level of such splits.

## What remains

If no node of the parent reaches the half within those 3 s, the half splits, and [two ranges have one ID](later-step-hides-earlier-history.md).

## Tests

`AbandonedHistoryScenarioTest.secondStepOnALostRightHalfKeepsALaterRangeInsideItsBounds`. The cases with a shared node failed without the last item, and the one without a shared node without the first two.
