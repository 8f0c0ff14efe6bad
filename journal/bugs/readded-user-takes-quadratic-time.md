# Deleting and adding one user many times took quadratic time

**Found by** an independent tester (a model), area `stress`.

## How it showed

One request deleted and added the user 7, 300,000 times each. Updates of its range still got 504 a minute later.

## Cause

Each addition appends a row, and `AppendedIds` kept all indexes of an ID in one probe sequence.

## Fix

From the 16th slot of its probe on, a new index takes over the slot of the previous one, unless a fork was taken between the two. A table that grows is private, and needs no older index.
A chain from the newest index to the older ones would also serve forks, but needs memory for each repeated ID.

## Cost

Testing every slot of a probe made a new hashed user about a fifth slower, so short probes test none. An ID still gets one more slot for each retained version between its additions, until the table grows or the range renumbers.

## Test

`AppendedIdsTest`. Its million repetitions ran into their timeout before.
