# Dense rows

## Problem

A bit position was a user ID. A Snowflake or hashed ID is alone in its chunk of 65,536, so a count paid a container per user:
25 to 5,000 times the dense cost, and 694 bytes per hashed user instead of 95. Strings were refused.

## Decision

Each range maps its IDs to rows by itself (`bitmap.rows`), so there is no global ID service and a write still needs only its range.
A tile of 65,536 rows is either *direct*, the identity on one chunk, or *listed*, a page of explicit IDs. Listed IDs are a sorted base
under a 16-way tree, followed by appended IDs in a hash table. A renumbering sorts them and drops retired rows.

| Question | Chosen | Alternative |
|---|---|---|
| Search of the base | A static 16-way tree, descended by 128 IDs together: 105 to 127 ns per cold look-up in a prototype with 2^26 users | Binary search, 620 ns in that prototype. One hash table for all IDs was not built: by calculation 13 to 16 bytes per ID, and no order for exports |
| Search in a node | Six scalar comparisons without a branch | The prototype used the Vector API, which is slow until compiled. The two were not timed against each other |
| Scope of the identity | Per chunk | Per range, not built: one outlier, or chunks that arrive out of order, would break it |
| When a chunk becomes direct | A guess when one update adds 1,024 IDs or continues a dense chunk; a renumbering keeps it from 1/4 occupancy on ([first 5/6](resident-copy.md#the-first-attempt)) | Only at a renumbering, not built: a first load of dense IDs would go through the hash table |
| A reader holds a version | Forks share the appended IDs and ignore those past their count | Copying the table per fork |
| A deleted user returns | A new appended row, so that cold tags need no edit | Clearing the row in every tag |
| Strings in a batch | Inside the chunk blocks of `IdSet`, with their positions. Routing, staging and paging stay unchanged, and only the entry node hashes | One table of strings per batch, not built. It would shrink bulk loads, which now log about 13 bytes plus the string per pair |
| Hash of a string | SHA-256, because a warehouse must repeat `SAMPLE` | xxHash |

The thresholds in `DensityPolicy` are derived from the targets, not tuned by measurement. The first one, 5/6, gave half-dense IDs
a dictionary, whose bytes made a small range split in `ControllerTest`.

## Outside the store

- Requests, replaces and saves were charged 80 to 128 bytes of heap per chunk. Those charges are gone.
- An import's buckets widen when they overflow, so that Snowflake IDs form a region for the import grid. No test covers this yet.
- The last range splits after its last user whenever the ID space has room for as wide a range. A limit on the spacing had excluded Snowflake IDs.

## Failure

The first renumbering kept only the rows of known users. The members of a staged replace are not known yet, so it lost them.
`RangeStoreTest.renumberingKeepsStagedUsersWhoAreNotKnownYet` shows it.

## Measurements

The targets are a count within 1.2x of dense IDs, an update within 1.5x, and 12 more bytes per integer ID.
`io.orthant.benchmarks.ids.IdBenchmark` measures them on one thread and checks every count. One run with `--users 4194304 --rounds 9` at commit 5420fd7
took 4.5 minutes on a shared 32-core machine (load average 19 to 42), without the server's compiler options. The kinds alternate in each round.
The figures are thread CPU time, as median (minimum to maximum). All 19,248 answers and 240,000 tag sizes were right.

| | Dense | Snowflake | Hashed | String |
|---|---|---|---|---|
| Count, microseconds | 456 (425 to 563) | 485 (420 to 539) | 498 (452 to 788) | 491 (469 to 538) |
| Count, ratio | 1 | 1.06 | 1.09 | 1.08 |
| Update, ns per pair | 583 (545 to 602) | 811 (757 to 896) | 853 (833 to 948) | 1,395 (1,248 to 1,500) |
| Update, ratio | 1 | 1.39 | 1.46 | **2.39** |
| Dictionary, bytes per user | 0 | 8.6 | 8.6 | 52.8 |
| Resident bytes per user | 96.6 | 105.1 | **115.1** | 159.1 |
| Export, ns per ID | 1.1 | 127 | 214 | 396 |

Counts meet the target. Updates of strings miss it; see below.
A hashed ID takes 18.5 more bytes in all, of which 8.6 are the dictionary's.

## The cost of an update

The roofline is a count of dependent cache misses. A dense pair has about four: the tag's name, its directory entry, its block's header and the position in the block. A listed
integer adds two for the tree's lowest nodes, which makes 1.5x. A string adds two more, for its offset and its text, which makes 2x. So 1.5x for strings needs another layout,
such as the text inside the tree's leaf, or no comparison of the text, which would merge colliding users.

In a profile of all four kinds, mapping IDs to rows was 44% of applying: the tree 19%, loading texts 5%, and confirming the entry 3%. The allocations that I had suspected were 1%.

Each variant includes the ones above it. They ran side by side, twice, at load averages of 20 to 60. A cell is the cost relative to dense IDs in the same process.

| Variant | Snowflake | Hashed | String |
|---|---|---|---|
| Before | 1.62, 1.50 | 1.93, 1.60 | 2.65, 2.56 |
| Nodes, offsets and texts loaded in loops of their own | 1.39, 1.40 | 1.47, 1.72 | 2.05, 2.64 |
| **The text compared in place** (chosen) | 1.40, 1.50 | 1.47, 1.52 | 2.06, 2.03 |
| Groups of 32 searches instead of 128 | 1.40, 1.30 | 1.44, 1.65 | 2.20, 2.21 |

## Open

- The benchmark has not run with 2^26 users. [The other profiles](earlier-measurements.md#storage-and-other-data-shapes) ran only on one thread.
- A first load of 2^21 hashed IDs held 715 and 1,104 MB in two runs, for 242 MB of blocks. In the first, that fell to 275 MB within two minutes.
- `orthant bench --exports` and `--bulk` use Roaring bitmaps, so they do not work with `--ids string`.
- The simulator has one scripted scenario per kind of ID, and one for colliding strings. Its random runs use only listed integers.
- Hashing turns the runs of clustered tags into lists, which no dictionary undoes.
- A query on part of a range scans all appended IDs. Digests cover a string's position, not its bytes.
- `IdSelector` has no test of its own for colliding strings.
