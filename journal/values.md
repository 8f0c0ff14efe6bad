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

So a scan of dense bytes is bound by memory, at 1.6 to 4 ms for 2^25 users. **The goal is missed there, and this layout cannot meet it:** ages take 1.23 bytes per user, and seven slices take at most 0.88.
Slices for dense tags would be a second mechanism, which would at best equal the peer's. They were not built.

Each width has its own copy of a kernel, since the JIT compiler emits vector instructions only for a constant species.

`SUM` adds each tag's tile into one array of sums, of 4, 8 or 16 bytes per row as the tags' bounds require. A tile of 20% takes 5,200 to 7,500 ns. Only 4-byte sums use vectors.
The prototype's saturating bytes were 3 times as fast as its 4-byte sums, but fit only small values that are not negative. The goal is met without them.

Warming up the kernels adds 1.2 to 1.6 s to a start of 4.3 s on two cores. With the totals and the 8-byte kernels it added about 3 s to 9.5 s, so those compile at their first use.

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
