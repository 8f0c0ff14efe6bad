# One resident copy of each tag

**Status: built, not proven.** A node with a small heap dies during large imports, and the comparison with the layered design on
`local` has not been run. See [Open work](#open-work).

## Problem

Commit 9f7d320 keeps a tag in up to five places: a base file, a delta file, two heap deltas and a cache of their merge. That takes 3.6
resident bytes per pair, counts read mapped pages unverified, and three classes each apply edits.

## Measurements

| | Layers (9f7d320) | Prototype | This design |
|---|---|---|---|
| Resident bytes per pair | 3.62 | 1.95 | 1.88 |
| Applying a streamed pair, ns | 390 to 450 | 130 to 150 | 665; 2,400 to 3,600 |
| Applying a pair of the first load, ns | not measured | not measured | 26; 112 |

The columns are not one experiment. The first two are thread CPU time from one interleaved run, and the prototype had no name look-up,
dictionary or edit log. The third is wall time from `benchmarks/peers`: first its test (262,144 users, a cold JVM, a busy machine), then
a larger run on an oversubscribed machine, which also gave the bytes. A node under load adds fragmentation and copies to those bytes.
Updates were expected to become cheaper, and no figure shows that yet.

One run of real processes at commit 6d808bd, on a shared machine, with `bench local --nodes 3 --users 2097152 --heap 2g --warm-up 8
--duration 10,10 --counts-per-second 200,300 --updates-per-second 50000`:

| Counts/s | Count p50 / p99, ms | Update p50 / p99, ms |
|---|---|---|
| 200 | 2.3 / 19.8 | 19.7 / 591 |
| 300 | 1.4 / 5.3 | 11.8 / 25.4 |

It loaded 107 million pairs in 3.5 s. None of 9,091 answers and 60,000 tag sizes was wrong. The cause of the 591 ms is unknown; the
3 loaded ranges had just split into 12.

## Decisions

The rejected options were rejected on estimates; none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a reader gets one version | Reference counts on versions, directory pages and blocks. The writer copies what is shared | A reader-writer lock: an import would block counts, and long readers need a second mechanism. Epochs: a split shares blocks between two writers |
| When to edit in place | Small entries wait up to 20 ms for running counts, then copy. The wait affects only speed | Always copying: an entry touches tens of bitsets of 128 KiB |
| What a long reader holds | Only the tags that it reads | The whole version: 300 exports would each keep their own copy of most bitsets |
| The directory | Native pages of 32 entries of 64 bytes | Heap objects: about 1 GB per node at 600,000 tags |
| The tail of a list | Up to 9 adds; removes apply at once | Removes in the tail: a union could no longer write a list straight into a shared bitset |
| Unsaved edits | One log per range, chained by tag. It serves both checkpoints and cold tags | A block per tag: another cache miss per update, and a scan of all tags after each checkpoint |
| A deleted user who returns | A new row | Clearing the old row in every tag: 60,000 searches, and loading the cold ones |
| Renumbering beside updates | Load the new file, and repeat the changes since, in IDs | Translating the edit log: it does not describe whole-tag changes |
| The budget | Follows the available memory | A fixed fraction: unsafe with several nodes on a machine |

## Tests

`RandomHistoryTest` and `TagEditorTest` compare with plain models and require that no native byte stays allocated. `RangeStoreTest` reads
from real threads during edits, checkpoints and evictions. 1,000 simulator seeds pass at commit 83f81eb; about a quarter of them have a budget of 0.

## Open work

Failing at commit d208913:

| Test | Symptom |
|---|---|
| `ImportTest` | A node with a heap of 256 MiB dies during imports of one tag over 200 to 570 million IDs. Not diagnosed. The suspect is `RangeContent.readRows`, which puts a whole tag on the heap, twice over, for checkpoints, switches, splits and cold loads; it should yield one tile at a time |
| `ControllerTest.logReplayAfterARestartOfAllNodesSplitsNothing` | The range splits before the restart. Not diagnosed |
| `SegmentDamageTest` | In one of two runs, the damaged file was not quarantined within 60 s |

Not measured: count p99, throughput and first load against 9f7d320; resident bytes on a loaded node; data of four times a node's memory;
`many-tags` and `many-users`; a breakdown after 100,000 deletions.

Not tested directly: `ResidentBudget`, the wait for leases in `Applier`, dropping pins when memory is exhausted, and leaks of references in the server.

Known gaps:

- `UpdateBatch` is encoded a second time in rows, and each name is hashed per range. Profile both first.
- `DeltaBudget` counts only the edit log. Tags that must be saved whole cannot be evicted, and nothing slows the writes that create them.
- The tiles of `NewUsers` take 8 KiB of heap each, however few bytes of an entry name them.
- `Node.close` does not free the native heap.
- The estimate of `SaveCost` was derived from the heap deltas.
- Simulated budgets are 0 or unlimited. Tag indexes are shared by all nodes of a JVM, so a budget in between would not be deterministic.
