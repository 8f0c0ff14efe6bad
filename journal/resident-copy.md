# One resident copy of each tag

[sparse-storage-format.md](sparse-storage-format.md) supersedes the entries, tails and keys described here.

## Problem

Commit 9f7d320 keeps a tag in up to five places: a base file, a delta file, two heap deltas and a cache of their merge. That takes 3.6
resident bytes per pair, counts read mapped pages unverified, and three classes each apply edits.

## The first attempt

Commit be5acc9 replaced the storage, and commit 61326fa removed it again: it converts a data directory for good, and it failed tests.
A prototype had taken 1.95 bytes per pair and 130 to 150 ns to apply one, against the layers' 3.62 bytes and 390 to 450 ns. The real code
took 665 ns or more, since the prototype had no name look-up, dictionary or edit log. It also lost on latency, alternating with 9f7d320 in
the command below with `--users 33554432`:

| | Layers (9f7d320) | First attempt |
|---|---|---|
| First load, s | 40.0, 43.9, 38.9 | 24.9, 21.4, 21.2 |
| Count p50 at 1,000/s, ms | 5.7, 5.6, 5.7 | 6.7, 7.4, 7.0 |
| Count p99, ms | 22, 20, 56 | 54, 50, 31 |
| Update p99, ms | 108, 147, 264 | 759, 135, 486 |
| Counts/s in overload | 3,188, 3,199, 3,116 | 3,419, 3,501, 3,839 |
| Resident bytes per loaded pair | not measured | 2.25, 2.28, 2.25 |

| Failure | Cause | Change |
|---|---|---|
| A node with 256 MiB of heap stopped in an import of one tag over 570 million IDs | Checkpoints, splits, switches and cold loads put a whole tag on the heap, twice. A renumbering added 4 bytes per row | `RowSet` reads 64 tiles at a time, the files store those parts, and the renumbering's table is native |
| One such run counted 168 million users, not 250 million | No acknowledged write was lost. In a repeat, which counted 26 million, the import had ended with a connection reset. The test took that for the parse error it expects | None |
| A range of half-dense IDs split | A chunk under 5/6 full was listed, at 8.6 bytes per user, although its one tag took 0.25 | The threshold is 1/4. Counts on such IDs read up to four times the dense bytes, as in 9f7d320 |
| `SegmentDamageTest` once saw no quarantine in 60 s | Not found. Eight repeats passed in 4 to 7 s, and one beside two busy processes per core in 24 s. The guess is a starved background thread | None |

## Cheaper updates

Two JFR profiles of one node under `bench local --nodes 3 --users 16777216 --updates-per-second 167000`, on a shared machine. The
figures are samples per 100 samples of the count evaluation, which did not change.

| Cost | Change | Before | After |
|---|---|---|---|
| Looking up names, a chain of four cache misses | 32 names pass each step together | 11 | 4 |
| Editing tags | A full block of runs grows instead of being encoded again, which took 8 | 21 | 9 |
| All of applying | Also a prefetch of block headers | 41 | 25 |

Two more changes were not measured by themselves. A worker frees a checkpoint's version, not the event loop. An entry waits 2 ms for
running counts instead of 20, because rule F refuses the counts of a lagging follower.
Wrong guesses: encoding the batch again in rows takes 4, and the checks of operation IDs and restore versions per range do not show.

## Both designs on `local`

Alternately, on 32 cores of an AMD EPYC that ran nothing else. No answer was wrong.

```sh
bin/orthant bench local --data-dir /tmp/b --heap 2g --secure --import-threads 16 \
    --warm-up 10 --duration 20,10 --counts-per-second 1000,6000
```

| | Layers (9f7d320) | Resident copy (3712a48) |
|---|---|---|
| First load, s | 66.9, 60.8, 57.5 | 43.8, 46.1, 49.0 |
| Count p50 at 1,000/s, ms | 44, 48, 33 | 33, 26, 22 |
| Count p99, ms | 539, 155, 124 | 108, 128, 141 |
| Update p99, ms | 285, 282, 348 | 167, 252, 817 |
| Cores of the nodes | 25.8, 25.9, 24.7 | 24.4, 23.8, 24.3 |
| Counts/s in overload | 1,734, 1,809, 1,687 | 1,929, 1,957, 1,761 |
| Update p99 in overload, ms | 268, 242, 331 | 313, 387, 598 |
| Resident bytes per loaded pair and replica | not measured here | 2.12, 2.09, 2.09 |

The medians of count p99 and throughput are better, by 17% and 11%, but the ranges overlap. Updates wait longer in an overload, and the
817 ms are unexplained. The resident copy stays for its memory and its verified reads.

With the scheduler, replica groups and defragmentation too, and with `--connections 3000 --counts-per-second 1000,5000`. Latencies are in ms. The release does worse
than above, perhaps because it may queue ten times as many counts. The gains of these changes were not measured separately.

| | 9f7d320 | 58b6e44 |
|---|---|---|
| First load, s | 98, 70, 86 | 49, 50, 55 |
| Count p50 at 1,000/s | 50, 45, 31 | 13, 10, 12 |
| Count p99 | 3,329, 2,069, 1,025 | 169, 51, 62 |
| Update p99 | 2,469, 1,204, 1,072 | 970, 75, 77 |
| Cores used by the nodes | 25.6, 25.6, 24.4 | 20.8, 17.5, 19.0 |
| Counts/s answered of 5,000 | 1,817, 1,829, 1,911 | 2,896, 2,672, 2,439 |
| Resident bytes per loaded pair and replica | | 2.16, 2.11, 2.11 |

## Other measurements

Real processes at commit 3712a48 on a shared machine, once each unless stated.

**Writes.** One node with 2^22 users took 167,000 updates/s for 480 s, with 8 compactions of its 6 ranges in each case. The figures are the growth of
`/proc/PID/io` per updated pair. `write_bytes` counts a whole page for each fsync, and each deletion was one request. The answers of the run
with deletions are unchecked, since the checker does not know of them.

| Beside the updates | `wchar` | `write_bytes` |
|---|---|---|
| Nothing | 22 | 24 |
| 100 deletions a second | 23 | 29 |
| One drop a second | 22 | 24 |

**Fragmentation.** Those runs grew the used memory from 413 to about 530 MB, and the reserved memory from about 460 to 681, 752 and 631 MB.
So after the data grows by a quarter without a renumbering, 20 to 41% is free space between blocks. That led to [defragmentation](defragmentation.md).

**Migration.** Three nodes of 9f7d320 with 216 million pairs were killed twice during the conversion. The third start served after 12 s.
The sizes of all tags and of `ALL` matched, as they did after restoring the release's backup. On a heap of 256 MiB, tags of up to 20 million
users converted to identical exports.

**Start.** One node with 5.3 GB of files served after 10.0, 9.8 and 10.0 s, with 6.5 GB resident. It had 32 cores and a warm page cache.

**More data than memory.** [The figures](earlier-measurements.md#more-data-than-memory) are for a budget of a quarter of the data. With an eighth,
7% of 100 counts/s timed out. Loading tags took 39% of the profile, and the node evicted 6.8 GB in a minute. A listing with sizes
holds its version, so evictions free nothing until it ends, and it empties the cache. Storing each cold tag's size would not help, since it takes edits without being read.

## Decisions

The rejected options were rejected on estimates; none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a reader gets one version | Reference counts on versions, directory pages and blocks. The writer copies what is shared | A reader-writer lock: an import would block counts, and long readers need a second mechanism. Epochs: a split shares blocks between two writers |
| When to edit in place | Small entries wait up to 2 ms for running counts, then copy. The wait affects only speed | Always copying: an entry touches tens of bitsets of 128 KiB |
| What a long reader holds | Only the tags that it reads | The whole version: 300 exports would each keep their own copy of most bitsets |
| The directory | Native pages of 32 entries of 64 bytes | Heap objects: about 1 GB per node at 600,000 tags |
| The tail of a list | Up to 9 adds; removes apply at once | Removes in the tail: a union could no longer write a list straight into a shared bitset |
| Unsaved edits | One log per range, chained by tag. It serves both checkpoints and cold tags | A block per tag: another cache miss per update, and a scan of all tags after each checkpoint |
| A deleted user who returns | A new row | Clearing the old row in every tag: 60,000 searches, and loading the cold ones |
| Renumbering beside updates | Load the new file, and repeat the changes since, in IDs | Translating the edit log: it does not describe whole-tag changes |
| The budget | Follows the available memory | A fixed fraction: unsafe with several nodes on a machine |

## Structure

| Package | Classes, and those in a dependency cycle, at 9f7d320 | At 877519c |
|---|---|---|
| `bitmap.storage` | 30, 16 | 24, 0 |
| `server.replica` | 39, 16 | 56, 0 |

`TagEditor` alone edits a block, and `TagRecord.mergeWith` alone interprets the order of files. `Replica` and the services of a node
see `ReplicaHost` only through two interfaces.

## Tests

`RandomHistoryTest` and `TagEditorTest` compare with plain models and require that no native byte stays allocated. `RangeStoreTest` reads
from real threads during edits, checkpoints and evictions. 1,000 simulator seeds pass at commit 83f81eb; about a quarter of them have a budget of 0.

## Open work

- Some heap use still grows with a range, by one bit per row: the audience of a breakdown, the trial of a save, the mask of an
  interval, and the tiles with deleted users. `SaveCost` limits only its own trial now.
- Not tested directly: `ResidentBudget`, the wait for leases in `Applier`, and dropping pins when memory is exhausted.
- `Node.close` leaves the native heap to the end of the process, since a backup thread may still read it.
- A digest hashes each member, which took 5% of a node's samples in a profile that contained one.
- Simulated budgets are 0 or unlimited. Tag indexes are shared by all nodes of a JVM, so a budget in between would not be deterministic.
