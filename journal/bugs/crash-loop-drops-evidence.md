Superseded by [node-identity.md](../node-identity.md).

# A crash loop made a replaced disk forget that it was old

Found by an independent tester (a model), area `membership fixes`.

## How it showed

n2 is [replaced](replaced-node-returns.md). Its old process starts 16 or more times while it is cut off, and then reaches only n3, which is a witness of the replacement but lacks the latest write.
The two answered about 470 counts without that write and acknowledged another. When all met, the replacement exited and the range stopped as diverged.

## Cause

Each boot adds a [gap](../lost-state.md#evidence-of-a-rollback), and `RollbackDetector.addGap` dropped the oldest one beyond 16. That gap held the replacement's position, so n3's evidence proved nothing.

## Fix

No gap is dropped for lack of space. Beyond the limit, the two gaps in the middle of the list are merged into one that covers both. The limit is now 1,024, which affects only how rarely a merge happens.

## Why it is safe

- A merge only adds positions to the gaps. So after any number of boots, `detectRollback` and `DiskReport` recognize every position that an unbounded list would.
- Evidence removes its whole gap, also a merged one. It first sends every unconfirmed replica into recovery, which covers all histories before this boot, as it does for two histories in one gap.
- Up to 1,024 gaps nothing is merged, so no position of the disk itself lies in a gap. The gaps are still deleted once every replica is confirmed.
- A position wrongly taken for evidence makes replicas recover and a read ignore attestations. Neither accepts anything that was refused before.
- The log and the wire keep their formats: the list never had a fixed length.

## Rejected, on paper

| Option | Why not |
|---|---|
| Merge only boots that showed no position to a peer | Needs a durable mark before the first frame of each boot, and does not bound the list if some peer is reachable |
| Merge the oldest two of 16 | A peer's last position from just before a short crash loop would mark an intact disk as old |
| No limit | A crash loop would grow each node image and read reply without bound |

## Cost

Until its replicas are confirmed, a node's images and read replies carry up to 1,024 gaps of two numbers each, instead of 16.

An intact disk recovers needlessly if it boots over 1,024 times without confirming all replicas, and a peer last heard from it in a boot that is among neither the first nor the last 511 or so.
That recovery needs the other replicas, like that of an old disk. A gap that an earlier release has already dropped stays lost.

## Tests

`RollbackDetectorTest`; 5 of its 7 cases failed before the fix. The tester's script, with 18 starts, now gets no stale count, and the old process exits. Merging is covered only by the unit test.
