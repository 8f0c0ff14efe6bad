# A count over an ID interval read an undefined register

**Found by** an independent tester (a model), area `evaluation`.

## How it showed

`ANY(city:*) AND ANY(brand:*) AND campaign-6` with `to_id` returned 97 instead of 0, with status 200. The range had sparse IDs and one appended user, and the number depended on earlier queries.

## Cause

A frame with over 512 operands is folded into a register. `Pass.startWriting` wrote only the spans that have rows of the interval, and the folded root also lost its mask.
A later short list became the driver, whose batches cover the skipped spans. Its rows there were tested against whatever the pooled segment held.

## Fix

`Pass.startWriting` clears the spans that it skips, so every register is defined in all tiles of its pass. Keeping the mask as a factor would have repaired the root only, and left nested registers undefined.

No test could see such a read, since fresh native memory is zero and reused memory is plausible. With `ORTHANT_POISON_MEMORY=1`, which Maven's tests, the nodes that they start, `.ci/run` and the simulator set,
`MemoryPoison` writes `0xA5` to new and released segments, released scratch memory and registers, and new and freed blocks of the native heap.

## Same mistake elsewhere

The other writers of registers, `SetBuilder` and `ColumnBuilder`, run only in passes without a mask. `Audience` leaves tiles undefined, but its readers stay within `[fromTile, toTile)`.
With the pattern on, no other test of the module `bitmap` failed.

## Cost

A folded count over an interval with gaps clears up to 8 KiB per skipped tile and digit. The switch is a constant, so the JIT removes the fills when it is off.

## Test

`UndefinedMemoryTest`. Both of its counting cases failed before the fix.

`ConcurrentReadsTest` runs such counts on a real node, beside updates and drops. It found the bug when that was planted again.
