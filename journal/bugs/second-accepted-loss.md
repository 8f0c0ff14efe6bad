Superseded by [forced-recovery.md](../forced-recovery.md).

# A second accepted loss issued the values of the first again

**Found by** an independent tester (a model), area `last-fixes`, with ext4 snapshots.

## How it showed

C is down, and B's disk is snapshotted. B reboots and gets `--accept-data-loss`, the range splits, and A stops. B reboots on the snapshot, gets the option again, and serves with C.
When A returned, a deleted user came back and two acknowledged additions were lost.

## Cause

Both [reconciliations](../reconciliation.md) added the same margins to the same log. A's abandoned right half was thus one generation above the new parent, and passed for
the newer history. Metadata versions and replica IDs repeated in the same way. Terms and operation IDs had a random part, which ordered the histories by chance.

## Fix

No reachable disk knows of the first step, so only a clock can order the two. Each value continues from the higher of its margin and a `RecoveryFloor`, which grows with the wall clock since 2025.

| Value | Margin | Floor grows per second by |
|---|---|---|
| Term, generation, metadata version | 2^20 | about 2^19 |
| Operation ID | 2^24, was 2^32 | about 2^24 |
| Replica ID | 2^10 | 1 |

A floor must outgrow its margin between two steps, which are at least 4 s apart. Otherwise earlier margins accumulate, and decide the order again.

- **The clock is the latest among the nodes that have the option.** In the case above that is B both times, so any constant skew of A and C is harmless. The candidate's clock, or the latest of all, would
  have been A's in the first step only. The date of the option is too coarse.
- **The metadata version follows the entry's term,** so the stored command did not change.
- **The controller shifted its term by 32 bits** for member versions and for its write sequences. A term of 2^45 would have overflowed both. Above 2^28, a term now has 2^13 member versions, and
  sequences follow the log index. A slower floor was the alternative, but at one term per second each margin would have outranked the clock for 12 days.

## Cost

Terms, generations and replica IDs become long numbers, below 2^53 until 2056, when the floor stops growing. The survey's reply carries the clock.

## What remains

- The order is wrong if the clock at the second step is behind that at the first, as when a different node had the option and the skew exceeds the time between the steps. The range then stops when the missing node returns, and the option keeps the first history.
- Replica IDs have 30 bits, so three steps within 17 minutes can repeat them.

## Tests

`AbandonedHistoryScenarioTest.secondStepExceedsAllValuesOfTheFirst`, also with clocks that are a day apart, and [random runs](simulator-without-rollback-step.md).
