# Beside steady updates, a rebuilt replica received snapshot after snapshot

An independent tester (a model), area `durability`, suspected it from reading; one in the area `core` reproduced it on real processes.

## How it showed

One range of 150 MiB, 250,000 pairs/s, heaps of 256 MiB, and 250 Mbit/s to a node with an empty disk. After 75 s it had received nine times the range, and was not in sync.

## Cause

A leader keeps a sixteenth of its heap of checkpointed entries, whatever transfer runs. One checkpoint of a dominant range releases more than that, so the
entries after the image were gone when the image had arrived.

## Fix

`LogHolds` keeps the entries after an image from its first chunk request until the member has caught up, within a further sixth of the heap. No fixed size is always enough, since
the need is the write rate times the duration of the transfer. So a first transfer that outgrows it loses its entries as before, and during a repeated one the range refuses updates instead.
That ends 1 s after the member falls silent, and at the latest 30 s after its transfer.

That passed in simulated time and failed on real processes. The first guess was the receiver's silence while it fsyncs and loads its files. It now sends a request with a negative
offset twice a second meanwhile, and a silent member's entries stay until they take half as much again. The runs still failed. A trace of the holds showed a second cause: the leader went on offering its newest image until it heard
of the installed one, so the receiver began the next transfer at once, and the hold moved to that image. A newer image is no longer offered during a transfer, or for a second after it.

A second trace showed a mistake in the fix: a hold counted as lost once the log began after its image, which also happens as soon as the member catches up. In the simulated
case all entries arrive at once, so only the real processes show this one.

Refusing from the first transfer on would stall updates in every move beside an import, although the next attempt often falls in a pause. Reading old entries from the log on disk would need no refusal,
but that log has no index and keeps only four files.

## Cost

Up to a quarter of the heap on a leader during transfers. In the case above, updates and deletions of that range wait, or get 429, for the rest of the second transfer: its third replica comes before
their availability. A change of the leader starts the count of transfers anew. slow-follower-blocks-updates.md replaced the refusal with a lower rate.

## Tests

`RebuildUnderLoadTest`; both cases fail without the fix. `SnapshotPinTest` fails without the keepalive.
