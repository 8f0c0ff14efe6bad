# Bounding the heap against entries that expand

## Problem

`bench local --profile many-users --heap 2g` ended two of nine nodes with `OutOfMemoryError`. Scaled down to 2^29 IDs on three
nodes with 512 MiB, it ended two of three within a minute.

The budget admitted an entry by its size. An isolated ID takes about 5 bytes in an entry, 45 to 65 in the delta as a member of
its tag, and as much again if the user is new. A node admitted entries up to a sixth of its heap, and then had to apply them
all, since they were committed. The coordinator did charge 128 bytes per chunk, but per *distinct* chunk, not per tag and
chunk, and that bounds only the requests in flight: a follower acknowledges on fsync, so its backlog is nobody's request.

## Options

| Option | Outcome |
|---|---|
| Charge each entry its estimated delta at admission | Needs a pass over every entry on the event loop of every replica, and misses saves, deletions and the replay after a restart. Not built |
| Charge 24 times the size of every entry | Leaves a dense import 14 MB of a 2 GiB heap. Not built |
| Delay committed entries while the deltas are at a limit (`DeltaBudget`) | Chosen. It needs no estimate to be right |

A worker starts only while the deltas and the reservations of other workers are below a sixth of the heap. It reserves 24 times
its entries, at most a twelfth of the heap, and stops after the entry that uses the reservation up. So the deltas exceed the
limit by one entry per running worker at most, and the coordinator bounds single entries. The first version bounded only the
workers; its test failed, because 64 KiB of entries applied on the event loop had become a delta of 992 KB in a 512 KiB heap.

The price: a range whose entries wait cannot acknowledge them, and after an election or a split it cannot answer either, until
a checkpoint ends. That happens only where the node would otherwise refuse writes.

With the limit, the three-node run kept 38 to 97 MB of deltas and 55 to 97 MB of byte arrays per node (class histograms), and
nine nodes with 512 MiB loaded 500 million IDs with no error (commit ff91a5b).

## What else the sparse load showed

- 85% of the time of applying it went into the known users: each (tag, chunk) block replayed up to 512 edits of that chunk to
  test one ID. Blocks of up to 32 IDs are now collected, sorted and looked up once per chunk. `DeltaCursor.applyEdits` fell
  from 43% to 7% of the apply threads' samples. The known users still take three quarters of them, since most pairs of this
  data are new users.
- A range's size included its heap delta, so a delta of 160 MB that would make a 15 MB file could split the range for good.
  The size now counts a delta as its entries. This came from reading the code; its effect on the number of ranges was not
  measured by itself.

## Saves

A save is a few bytes in the log, but every replica must evaluate it, at each replay too, and hold its result in the delta. A
range of 160 MiB can hold over five million hashed IDs, whose audience takes more than 400 MB.

| Option | Outcome |
|---|---|
| A limit of work and size in the state machine | It must be equal on all replicas and releases, so it cannot depend on the heap, and a save would apply in some ranges only |
| A trial on each leader before it proposes | Also partial |
| A trial by the coordinator, as a read | Chosen: it refuses the whole save, and replaces the check for unknown tags |

The trial must end within 10 s, and its largest range must fit a quarter of the coordinator's heap. It costs a fourth
evaluation beside the three of the replicas. The data may grow between the trial and the save, and nodes with a smaller heap
than the coordinator's are not protected.
