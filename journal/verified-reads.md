# Verified reads, and what a replica writes

## Problem

- Release 0.1.0 mapped its segment files, and counts read them unverified. With one page of a leader's file zeroed,
  `SegmentDamageTest` gets 183,616 of 200,000 users from that release. An I/O error in a mapping is SIGBUS.
- Every checkpoint rewrote the one delta file, and any deletion or drop made a compaction due. The kernel counted 227 bytes per
  updated pair and replica, and 329 beside one drop a second.

## The unit of verification

Only the last option was built; the others were rejected by arithmetic for a range of 60,000 tags and 70 MB.

| Option | Assessment |
|---|---|
| A checksum and an index entry per tag | Most tags are tiny. About 40 bytes of heap each are 240 MB for 100 replicas, before delta files. Snapshot chunks would have to follow record bounds |
| A checksum inside each page | Misses an intact page from another place or time, unless it is salted, and makes offsets non-linear |
| **A table of page checksums, kept on the heap** | 0.1% of the file, plus at most 0.5% for an index entry per 8 KiB. Records, dictionary, index and snapshot chunks all pass one method |

The converter of format 1 reuses that method. Its first pass checks the file's only checksum and derives page checksums from the same
bytes, so damage between verification and conversion is found too. The spool of an import was the last unverified reader, and got a
checksum per batch. Since no answer depends on the scrub any more, it slowed from 125 to 16 MB/s.

## Delta files

Counts no longer read files, so their number only affects a start and a cold tag. A checkpoint therefore appends a file, and files merge
by size. On sizes alone (`SegmentLifecycleTest`, a base file of 70 MB), the policy writes 4.3, 6.3 and 10.5 bytes per byte of new changes
for checkpoints of 5 MB, 500 KB and 50 KB, compactions included.

## The log's preallocation

The expectation was that compaction causes most of the 227 bytes. But the release's own counters explained at most 130, and that
included the load. The log is extended by 1 MiB of zeros, and on ext4 with large folios one such write creates large folios. Each later
append dirties a whole folio, which the kernel counts. 300 appends with `fdatasync`, on Linux 7.3:

| Zeros written in steps of | Bytes counted per append of 4,000 | of 38,000 | ms per append of 4,000 |
|---|---|---|---|
| no preallocation | 8,055 | 42,079 | 0.66 |
| 1 MiB | 321,850 | 421,546 | 0.14 |
| 64 KiB | 32,699 | 98,344 | 0.11 |
| **4 KiB** | 15,045 | 80,527 | 0.10 |

At 65 batches a second, that difference is about 130 of the 196 bytes saved; this share is computed, not measured separately. Whether the
device received whole folios was not measured. The zeros still double the log's 9 bytes per pair. Reusing old log files would avoid
them, but would keep deleted users on the disk.

## Removing deleted data

| Option | Assessment |
|---|---|
| Compact at once, with pauses (the release) | One drop a second made a node write 14.1 GB of compactions instead of 5.8, load included |
| A timer in memory | A node that restarts every 20 minutes never removes anything |
| Compact if the base file is 30 minutes old | Needs no state, but the first deletion in a quiet cluster rewrites everything at once |
| **A timer whose start is stored in each file** | One compaction per range and half hour, also across restarts |

The timer must not advance while a restart replays the log: the store looks clean until the deletion has been applied again.
The first draft renumbered to the known users only, which would have lost the new users of a staged replace. A review found that.

## Results

`benchmarks/disk-writes`, one run of 480 s each on a busy machine, in bytes per pair and replica:

| Beside 166,667 updates/s | Release 0.1.0 | Now |
|---|---|---|
| Nothing | 227 | 31 |
| 100 deletions a second | 224 | 31 |
| One drop a second | 329 | 31 |

These runs compact less than the whole data once, and end before a purge. A purge of all 390 MB per half hour adds at most 1.3 bytes.
A run of 600 s at 500,000 updates/s rewrote the data more than four times, and gave **33**: 9.2 of log entries, as many of zeros, 3.3 of
delta files and 9.4 of compactions.

The release's directories of the run with drops (3 nodes, 488 MB and 13 replicas each) were then opened, and the nodes killed during the
conversion. The next start converted them in 13 s, to 387 MB. 64,499 counts equalled the release's. A later start loaded them in 2.1
to 2.5 s, and served after 6.5 s, at a load average of 50 on 32 cores.

## Open

- `ControllerTest.logReplayAfterARestartOfAllNodesSplitsNothing` fails before its restart, by a split for size. Its IDs fill eight chunks
  in random order, so `DensityPolicy` lists them, and the file of about 166,000 users takes 1.1 MB where two bitsets take 131 KB.
  Half-dense IDs need a smaller dictionary, or the size that splits a range must leave it out.
- A start was timed with 390 MB per node only. At that rate, the 7 GB of a large node would take about 40 s.
- `SegmentDamageTest` first required a quarantine, but the compaction after its split may replace the file before anything reads it.
  `SegmentLifecycleTest` covers the quarantine.
