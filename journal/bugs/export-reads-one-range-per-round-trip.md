# A page over 800 ranges always timed out

**Found by** an independent tester (a model), area `delegates`.

## How it showed

A page of 800 users, one per range, got 504 at a round trip of 8 ms, although its count took 0.1 s.

## Cause

The cursor of pages and streams read one range per round trip, and twice for a stream with a length.

## Fix

`RangeBatch` reads as many ranges as fit half a block by their counts, with one request per node, and joins them into one block. The bytes per ID are learned from the previous block. A small stream is thus one block, and needs no second pass for its length.
The page now takes 0.28 to 0.32 s beside counts of 0.09 to 0.17 s, and 1.2 s on cold nodes, where the count took 1.1 s.

Concurrent requests for single ranges would have needed no new message. They were rejected, since hundreds of exports would exceed a node's limit of calls, which counts share.

## Cost

`SelectRanges` needs the second feature version, so a cluster in an upgrade still reads range by range. Ranges above 68 KiB still take a round trip per block.

## Tests

`ManyRangesExportTest.pageTakesFewRoundTrips` and `smallStreamTakesFewRoundTrips`. `TagVersionsInReadsTest` needed larger ranges, since its last range was now read before the fault.
