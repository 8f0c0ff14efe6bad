# Free space between tags

## Problem

A region of the native heap returned to the system only when it was empty. Loads, renumberings and the copies that a checkpoint causes leave
a few blocks in every region. One node with 2^23 users held 1,371 MB for 839 MB of blocks after its load, which is 3.2 bytes per pair,
and still 1,350 MB four minutes later. The earlier figure of 2.1 bytes came from `local`, where most replicas arrive as snapshots.

## Options

| Option | Verdict |
|---|---|
| Release the pages of large free blocks | Exists for a node above its budget. It splits huge pages, and misses the many small gaps |
| Load a range again from its files | Not built: the new blocks would fill the gaps and leave others |
| Evacuate the emptiest regions | Built. The allocator stops using them, and each range copies its blocks out in steps of 2 MiB, as it would for an edit |

## Attempts

One node, 2^23 users, 200 counts/s and 500,000 updates/s, which is eight times the rate per user of `local`. One run each on a shared machine.

| Commit | Design | Resident MB, for about 900 MB of blocks | Longest wait for the allocator's lock |
|---|---|---|---|
| 877519c | None | 1,360 | not measured |
| 8db7d66 | Walk the free lists to find sparse regions | 936 to 1,075 | 273 ms |
| 1edfab9 | Count the used bytes per region | 931 to 1,057 | 346 ms |
| 9049d70 | Map regions outside the lock; keep the peak of the last 20 to 40 s | 984 to 1,070 | 62 ms, and no count above 80 ms after the cold start |

I blamed the walk for the waits, which was wrong. The first touch of a new region took 11.5 ms on this virtual machine, measured in C, and each
checkpoint mapped again what the previous round had returned. The result is 2.25 bytes per pair with 10 ranges, where one checkpoint may copy a tenth of the data.

## Open

A dictionary of less than 4 MiB cannot move, and keeps its region.
