# A wide sum ended nodes, and a saved one ended all replicas at every start

**Found by** an independent tester (a model), area `stress`.

## How it showed

`SUM(spend:*, spend:*, ...) > 0` with 300 patterns over 60,000 tags ended one or two nodes with `OutOfMemoryError`. With 40 patterns and six ranges the count succeeded,
but its save ended all three replicas, and again at each start, since they evaluated six ranges at once.

## Cause

`QuantityReader` kept a `TagView` on the heap for each tag of each term: 18 million for the count. A condition cannot be folded, and the one evaluation that may exceed its pool had no limit.

## Fix

- `TagWeights` merges the terms into distinct tags with weights, and `TileSums` adds each tag once, times its weight. Equal terms are resolved once.
- Only the first 512 tags and the cold ones stay open. The others are opened for each use. A sum thus takes 16 to 24 bytes per distinct tag, against at least 73 for its name, so it needs under a 16th of the heap.
- The open operands of one evaluation, now with their `OperandTable`s, may take a quarter of the heap. Beyond that the query gets 413. Only reports reach this, which open all their plans at once.

The result of a sum is unchanged, so a log that holds such a save needs no conversion. Three data directories on which 0.4.0 had exited, and again at its next start, opened with the same heap.

A limit on all memory of the exceeding evaluation was rejected: cold tags are native memory, and a small heap may rightly hold far more of them.

## Cost

Each use of a tag beyond the 512th costs a lookup of its slot. A weighted sum is faster by its weight: the count with 300 patterns takes 0.5 s.

Microseconds of thread CPU time per count, as the lowest and the highest of eight alternating runs on a busy machine.

| Expression | 65,536 users, 0.4.0 | Now | 2,097,152 users, 0.4.0 | Now |
|---|---|---|---|---|
| Two tags | 0.95 to 1.46 | 1.04 to 1.58 | 4.5 to 7.3 | 4.3 to 6.7 |
| A tag and a union of 100 | 19 to 33 | 26 to 32 | 389 to 679 | 385 to 628 |
| One comparison | 3.7 to 5.6 | 4.6 to 6.0 | 66 to 244 | 67 to 227 |
| A sum of 30 tags | 45 to 76 | 46 to 73 | 1,499 to 3,920 | 1,379 to 2,111 |
| A sum of 5,000 tags | 311 to 649 | 383 to 691 | 5,726 to 9,145 | 6,590 to 10,798 |

So a very wide sum costs about a fifth more, and a comparison up to 1 µs more per range.

## What remains

The evicted tags of one sum are still all loaded at once.

## Tests

`QueryMemoryTest.aSumTakesAFewBytesPerDistinctTag` and `plansThatAreOpenTogetherStopAtTheHeapLimit`, `ValueBlockTest.sumsEqualTheModel`, which now has weights, and `ReadFailureTest.anEvaluationAboveTheHeapLimitIsRefused`.
