# One paused node failed an export

**Found by** an independent tester (a model), area `delegates`.

## How it showed

With one node paused, an export with a length got 504, and one with an end marker took 0.25 s longer per range. A killed node cost 0.5 s per range.

## Cause

An export with a length waited for the node until its deadline, and every other failure pinned only one range again.

## Fix

After a refusal, one round pins all remaining ranges of that node. If the output depends on their versions, the export first asks the node again for 0.4 s, and takes only new versions with the same count.
For the others it waits while the node is silent, for seven eighths of the timeout, so a pause that an export survived before still rarely fails it. An export over 400 ranges now takes 2.3 s instead of 0.7 s.

## Wrong guess

A half-sent range first went on only at the same log index. But an election or an update of any other tag raises that, so one failed node still ended exports of large ranges.
The cursor now reads the sent part again in the new version, and goes on if a checksum of 64 bits agrees. The range's output is then that of the new version.

## Cost

Two CRCs on the event loop over each block of a range that takes several. An export that must fail because a killed node's range has changed does so after most of its timeout, instead of 0.5 s.

## Tests

`ManyRangesExportTest.streamWaitsOnlyOnceForAFailedNode`, which took up to 27 simulated seconds or timed out before, and `QueryResultsTest.exportGoesOnInANewerVersionThatHasTheSentIds`.
