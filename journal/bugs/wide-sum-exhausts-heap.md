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

The result of a sum is unchanged, so a log that holds such a save needs no conversion.

A limit on all memory of the exceeding evaluation was rejected: cold tags are native memory, and a small heap may rightly hold far more of them.

## Cost

Each use of a tag beyond the 512th costs a lookup of its slot. A weighted sum is faster by its weight.

## What remains

The evicted tags of one sum are still all loaded at once.

## Tests

`QueryMemoryTest.aSumTakesAFewBytesPerDistinctTag` and `plansThatAreOpenTogetherStopAtTheHeapLimit`, `ValueBlockTest.sumsEqualTheModel`, which now has weights, and `ReadFailureTest.anEvaluationAboveTheHeapLimitIsRefused`.
