# Values on tags

[values.md](../docs/values.md) describes the product, and [performance.md](../docs/performance.md#values) has its figures. This entry replaces the sections "Values" and
"Update batch, version 2" of [the storage design](sparse-storage-format.md#values), except for the prototypes' comparison of bit slices with values in member order.

## Problem

"Spent over 200 in 90 days, and visited three times in 30" could not be asked. The nearest expression, `AT_LEAST` over daily tags, counts days instead of visits.
The goals were exact decimals, half the time of the faster of a Roaring bit-sliced index and DuckDB, and updates that cost at most three adds.

All times are from one thread of a Zen 5 beside other work, at load averages of 40 to 150. Repetitions differed by up to a factor of 2, so only ratios within a run mean much.

## One block for members and values

| Option | For | Against |
|---|---|---|
| A block of values that points to an ordinary tag (the design) | Members keep every encoding | Every editor of members must report each slot that it moves. Two allocations to share, copy and account for |
| **One block with both** | One editor, tested alone against a model. Each layout is also an encoding of plain tags, so set operations read it unchanged | No runs, and no inline rows |

The first was not built. A block becomes a bitset at a density of 1/32, where a plain tag does at 1/64. Between the two, a put into a list took 5 to 6 times an add to a bitset, which misses the goal.

| Step, for 90 tags of 20% in one range | Put, ns |
|---|---|
| First version | 1,518 |
| Prefetching for a whole run of edits, and a group's start, end and limit side by side instead of in three tables | 890 |
| Prefetching all lines that the insertion moves | 482 |
| An add in the same run | 217 |

The time was cache misses, one after another: the header, the group, the member's word and the slots. Moving the slots was cheap once they were in the cache.

## Kernels

Nanoseconds for a tile of 65,536 rows that is in the cache; the minimum of a throwaway microbenchmark.

| Kernel | First version | Final |
|---|---|---|
| Comparison of dense bytes | 4,327: compare all slots, then spread the bits over the members | 1,820: one vector for each word of members |
| Sum, minimum and maximum of dense bytes | 12,950, with a loop over the lanes inside the vector loop | 2,261, with that loop in its own method |
| Spreading the bits of wider values | 2,540 | 1,710, with the address mask outside the loop |
| Only reading such a tile from memory | | 2,800 to 7,800 |

Each width has its own copy of a kernel, since the JIT compiler emits vector instructions only for a constant species.

`SUM` adds each tag's tile into one array of sums, of 4, 8 or 16 bytes per row as the tags' bounds require. A tile of 20% takes 5,200 to 7,500 ns. Only 4-byte sums use vectors.
The prototype's saturating bytes were 3 times as fast as its 4-byte sums, but fit only small values that are not negative. The goal is met without them.

Warming up the kernels adds 1.2 to 1.6 s to a start of 4.3 s on two cores. With the totals and the 8-byte kernels it added about 3 s to 9.5 s, so those compile at their first use.

## The limit of a scan

The goal was still missed for ages and for the sum of amounts. These runs used two reserved cores of a busy Zen 5. One build's times varied by a factor of 2 within minutes,
so most variants ran in turn in one JVM.

One core reads 9 to 28 GB/s from memory there, and the peer is bound by that too. **So half of its time means about half of its bytes.** In C, 2 to 16 interleaved streams were no faster than one.

| MB read for 2^25 users | Orthant | RoaringBitmap, at most | Best ratio at equal bandwidth | Measured, three seeds |
|---|---|---|---|---|
| Comparison of ages | 40: values 32, members 4, known users 4 | 29: seven slices | 0.7 | 0.68, 0.73, 0.68 |
| Sum of ages | 40, with the audience for the known users | 34 | 0.85 | 0.92, 0.91, 1.01 |
| Comparison of amounts | 36 | 80: 19 slices | 2.2 | 1.65, 2.05, 2.32 |
| Sum of amounts | 36 | 84 | 2.3 | 2.75, 2.78, 2.85 |

**No practical layout meets the goal for the sum of ages.** They have an entropy of 5.8 bits per user, so an ideal code and the audience take 28.5 MB. A plain read of 33.6 MB took 0.55 to 0.58 of the peer's time,
which leaves at most 6% of the allowed time for decoding.

The comparison could be met by a range-encoded index of two digits: 16 bitsets, of which a bound reads three. Ages would take 3.2 bytes instead of 1.2, a band would still read six bitsets
against nine, and a put would change about six more cache lines. It was not built, so these are estimates.

| Change, by itself | Before | After | |
|---|---|---|---|
| One pass over members and values for all widths, not only bytes: sum of amounts, against the peer | 1.60 | 2.88 | Kept. It replaces the moving of bits between rows and slots |
| ... their comparison | 1.81 | 2.08 | Within the noise |
| No gaps until a row arrives out of order: bytes per amount | 5.48 | 4.99 | Kept for the memory. The time did not change measurably |
| A loop of its own for the lists of a `SUM`, relative time | 1.25 | 1 | Kept |
| Values of three bytes (71ed5359): bytes per amount | 5.48 | 4.30 | Removed by 9ca83edf. Widening them made a comparison 14 to 42% slower, and twice as slow with AVX2 |
| Prefetching a tile before its scan, relative time | 1 | 1.14 to 1.70 | The processor's prefetcher overlaps with the kernel, and loads in Java cannot |
| Two vectors per step, so that most words take one; four; a loop per group | 1 | 0.92 to 1.04; 1.03 to 1.21; 0.98 to 1.06 | Not kept |
| Bounding a lone comparison by its tag instead of the known users | 1 | 0.94 to 1.00 | Not kept: sparse tags would then be probed row by row |

From the cache, a comparison of amounts takes about 3 µs per tile, at 35 instructions per word of members; from memory, 5 to 10. I expected fewer bytes to give a proportional gain, and twice they gave none.

## The cost of a put

The benchmark had two densities. With six, a put into half-full groups of 4-byte values took 3.9 to 4.5 adds: it moved 1 KB, at about 17 ns per cache line.

| Change, by itself | Before | After |
|---|---|---|
| An insertion moves the shorter side, into the gap before or after its group: 50% with 4 bytes, ns | 610, 647 | 542, 585 |
| ... lists of 1% | 813, 834 | 657, 754 |
| A rank counts from the nearer end of its group, and so reads one line of members: 50% with 4 bytes | 697, 603 | 621, 535 |
| ... 95% with 1 byte | 451, 478 | 331, 458 |
| Prefetching one slot for an existing member, instead of all later ones | Within the noise | |
| Huge pages for blocks above 4 MiB, whose regions had no advice | Within the noise | |

**Between densities of 1/64 and 1/32 the goal is missed on purpose.** Commit 67730dda makes those tags bitsets, as plain ones are, and d958462c removes that.

| Tags of 2% with 2-byte values | List | Bitset |
|---|---|---|
| Put, in adds | 4.8 to 7.6 | 2.7 |
| Bytes per value | 4.6 | 10.1 |
| `SUM` over 30 days of 2^23 users, ms | 11 to 14 | 28 to 35, also with a kernel that lists the members first |

A day's 670,000 puts of such a tag over 2^25 users cost three replicas about 1 s more as a list, and one `SUM` over 30 days saves 70 ms. So lists win from about 15 queries a day on.

## Files and batches

A record holds its members as before, and then its values. A delta holds only the values of edited rows. An increment needs the old value, so a tag with values
is loaded before an edit, and is not evicted with unsaved edits.

The batch kept its version, since new kinds change no old byte. A flag says whether it may hold increments, so other batches are not searched for them.
An ID that one increment repeats gets the sum, which keeps the IDs a set and a cut by range a copy.

## Overflows

| Option | Problem |
|---|---|
| Refuse the request | Other ranges have already applied their parts |
| Saturate | A wrong value, silently |
| **Skip the pair, and list it in the reply** | A retry must get the same list |

The design kept the first 100 pairs for a retry. That would store user IDs which a deletion does not reach, and truncate the list. `OverflowRecords` keeps the ranks of the pairs
within the request instead, and the retry supplies the IDs.

At first each range resolved its ranks, and a duplicate that a split had cut differently got an empty list. Ranks per chunk would fit any cut, but a chunk's number identifies a user with a string ID.
Now a reply has the ranks and the interval in which they were counted, and the entry node, which has the whole request, resolves them. A later overflow replaces its producer's record, so one producer cannot evict the others.

A Kafka consumer that crashed after the response never sent that request again, since the offsets had moved.

| Option | Verdict |
|---|---|
| Write the dead letter first | Nothing is known before the response, and another machine may take over |
| Store the pairs in the range | User IDs and tag names that deletions and drops would have to reach |
| Read the records again and rebuild the request | Names the record, but the request depends on which ranges had which offsets. Not built |
| **A marker in the table of streams, which the consumer deletes after its report** | No new API or format, and splits and backups carry it. After a crash it names only the request's offsets, and may repeat a report |

A batch with increments ends its run of applied entries, since its reply needs the result.

## Updates during a replace

A replace's input counts as earlier than every update since its start, but may arrive after them. A mask of edited users is enough for add, remove and put.
For increments, the range also keeps their sum per pair, and adds it to the input. For assignments, it counts those per user and prefix, and those that named the tag; the input holds only if the counts are equal.
All of these are staged tags with values, so checkpoints, splits and snapshots needed no change. The design's redo list would have needed a new section in each.

## Grammar

`=` is a character of tag names, so `age==30` stays a name. `<`, `>` and `!` were errors outside quotes, and so was a second name after a space, which makes `age == 30` free.
Of 1.5 million random texts, 0.3.0 accepted 101,410. The parsers differed on ten, all tag ranges with [bounds that 0.4.0 refuses](tag-range-forms.md).

## Not measured

- AVX2 and ARM. The one-pass kernels need 512-bit vectors.
- RoaringBitmap's own `bsi` module, which was not obtainable. The benchmark uses its `RangeBitmap`, and slices of `RoaringBitmap`s with full adders.
- A cluster under a stream of increments.
