Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A Kafka group ran on after another range had lost its records

**Found by** a developer (a model), as an [open case](kafka-reset-after-rollback.md) of an earlier fix.

**How it showed.** A range other than the first continued from an old log with `--accept-data-loss`. The cursor was current, so the consumer exited with 0, and the lost records stayed missing.

**Cause.** The cursor's sequence describes only the first range.

**Fix.** Only that option raises a range's generation by 2^20 or more, and every node has the generations in its routes. `/v1/cursor` returns the highest such one as `loss_generation`.
A cursor keeps the value of its first write, and the consumer exits when a response exceeds it by over 2^19. A lower value, from a node with old routes, changes nothing.

| Rejected without being built | Why |
|---|---|
| Compare the producer's sequence in every range | The cursor would need a sequence per range, and a start would need all ranges |
| Stop only if the step has lost entries | The cluster often cannot know: the entries may be only on the missing node |
| Ignore the first range, whose loss the sequence shows | The right half of a later split inherits its generation |

**Tests.** `KafkaIngestTest.rollbackIsDetectedAlthoughTheCursorIsCurrent` was expected to fail; it now reports the generation, and requires the error twice.
`runningGroupStopsAtASecondAcceptedLossButNotAtMovesOrStaleRoutes` and `CursorRecoveryScenarioTest.lossGenerationRisesAtEachAcceptedLossOfAnotherRange` are new.

**Cost.** Every use of the option needs a new group, also the step after a reboot that loses nothing. Each cursor request scans the node's routes.

**Limit.** Routes arrive some seconds late, and an idle consumer reads no cursor. A run in that interval can exit with 0; the next cursor request stops the group.
