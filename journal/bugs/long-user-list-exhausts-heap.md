# A legal list of string IDs ended nodes

**Found by** an independent tester (a model), area `stress`.

## How it showed

One request of 58 MB, with 869,000 SHA-256 digests, ended the entry node of `/v1/users/unknown` on a heap of 512 MiB. Once the cluster had a backup, `/v1/users/unsuppress` with that list ended
replicas, some again at their next start.

## Cause

The list is 68 MB when encoded, and each step copied it whole. The search held the body, the set, the batch, the log entry, two sets in the replica, the reply and a string per ID.
The record of an unsuppression made three further sets and two lists of objects on every replica.

The tester suspected the strings of the response. With those streamed, the entry node still exited, with 473 MB of byte arrays on its heap.

## Fix

- `UnknownUserSearch` asks about 4 MiB of IDs at a time, and the response is [streamed](large-responses-exhaust-heap.md) from the replies.
- `ErasureLog` computes the digests of an erasure in slices of 256 KiB (`IdSets.mapSlices`). The result is the same.

Cutting a deletion or an unsuppression into several entries would also have bounded the pending erasures. It was rejected, since a request is atomic within a range.

## Cost

A search of over 4 MiB takes several round trips, and its slices read different versions.

## Test

`UnknownUserSearchTest` and `IdSetsTest` test the slices.
