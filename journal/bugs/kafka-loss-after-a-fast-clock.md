Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A Kafka group misses an accepted loss after an earlier one with a fast clock (open)

**Found by** an independent tester (a model), area `client fixes`.

**How it showed.** Two nodes used `--accept-data-loss` for the first range with clocks 1 h fast. Within that hour the second range lost 100 records with the option. The consumer exited with 0, and the tag had 101 of 201 users.

**Cause.** [`loss_generation`](kafka-accepted-loss.md) is the maximum over all ranges, and generations follow the wall clock. `RecoveryClock` stays ahead only of a node's own replicas, so the second step stayed below the first.

**Not fixed.** The value must rise at every step, stay at splits and moves, and never be higher in stale routes. These options were analyzed, and none was built:

| Option | Why not |
|---|---|
| The sum or a hash of the generations | A split adds a term |
| The sum of the distinct generations, grouped by the margin | It falls when one step gives two ranges the same generation, so stale routes would look like a step |
| The sum weighted by each range's width | Moves of a wide range outweigh a step of a narrow one. Dropping the low 20 bits first nearly avoids that, but the sum exceeds the 64 bits of the API and the stored cursors |
| A generation per range in the cursor | A cursor has 512 bytes |
| Raise each step above the generations in all routes | Probably the right fix. But it changes the floor that orders the histories of a range, where an [offset has reversed two steps](clock-offset-reverses-steps.md) before, and one fast clock would reach every range. It needs long simulation first |

**Test.** `CursorRecoveryScenarioTest.lossGenerationRisesAfterAnEarlierLossWithAFastClock` is expected to fail.
