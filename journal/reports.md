# Reports

[reports.md](../docs/reports.md) describes them. Each is one job of the read protocol, so it inherits the checks of versions and of unknown tags.

## Results as sums

The protocol adds up a fixed number of longs over the ranges. A decimal takes two, split at 48 bits. A histogram is the count from each bound on, and the entry node subtracts.
The extremes cannot be added, so an aggregate has a round of its own, and the entry node reads them from each range's evaluation. Other ways to merge would have added a branch to every count.

A report's `value` travels as the comparison `value >= 0`. So relative dates, the check for unknown tags and the digests of saves need no second kind of text.

The entry node holds the cells of all ranges, which limits cells times ranges. A reduction along the tree of breakdowns would lift that, and was not built.
The tags of a prefix are listed in an earlier round, so a tag that is dropped in between gets `unknown_tag`.

## The cost of a crosstab

The goal for 50 by 70 cells is 30 narrow counts. `benchmarks/values --workloads crosstab` has two attributes of 2^25 users, and an audience of a tenth. One thread, on a busy machine:

| Option | Crosstab, ms | Count of the audience, ms | Ratio |
|---|---|---|---|
| One intersection of bitsets per cell and tile | 408 | 3.0 | 135 |
| An array with each row's label in one dimension, filled and read word by word; under a profiler | 286 | 3.2 | 89 |
| The same, with the kernel that skips empty words | 119 | 2.2 | 54 |
| Filtering the lists of the largest dimension directly; three seeds on a later day | 153, 106, 132 | 2.9, 2.1, 2.8 | 52, 51, 48 |
| Prefetching each label's bitset | 113 | 2.8 | 40 |
| Instead of expanding a label, a running union that flips one digit of a Gray code; then 16-bit codes from the digits | 103 | 2.5 | 41 |
| 8-bit codes, and whole spans | 86 to 90 | 2.3 to 2.7 | 34 to 38 |
| **Eight labels per loop, and counts by code that are added to the cells once**; the same three seeds | 40, 89, 63 | 1.5, 3.5, 2.2 | 28, 25, 28 |

The crosstab reads 307 MB, 11 times as much as the count. Expanding a label took 2.7 µs per tile, mostly in cache misses behind mispredicted branches. A loop without branches still took 1.7 µs, since
13 instructions per cache line let few misses overlap; eight labels share most of those. Prefetching then gained nothing. What remains is 28% for reading the labels, 42% for loading and filtering the lists, and 14% for codes and counts.

The array applies only where no row has two labels, and only if the row count makes it cheaper; other spans and all sums intersect bitsets.

## One user

The lookup tests each tag of one range, as [the storage design](sparse-storage-format.md) proposed; its time in the product was not measured.
An operand is evaluated on the user's position, and then the row's bit is tested, since several string IDs can share a position.

## The index

The console divided two separate breakdowns, which could see different versions, and only for the 12 largest tags. The base is now a second pass over the versions that the audience has pinned.
Sorting by index turns off the pruning of small tags, since any tag can have the highest index. A default for `min_count` would hide the tags of one user that then lead, but also silently omit rows, so there is none.

## GET and CSV

A GET has the fields of the POST, so there is one parser and one list of names. A list repeats its name, because expressions and tags may contain any separator. For the same reason a dimension
needed a text form; `prefix*` is no valid expression by itself, so it cannot be mistaken for one. Tokens are not accepted in the URL.

## Checks

The simulator's model checked vectors of counts against one state per cell. A sum is the same with weights, so all numbers of a report are checked together. An extreme is two claims: no user lies beyond it, and one may have had it.
Both planted bugs, the extremes of empty ranges and a base from a second read, failed seed 2.
