# The versions that exports pin held Java heap outside any budget

Found by an independent tester (a model), area `core`, on real processes.

## How it showed

Nodes of 256 MiB ended with `OutOfMemoryError` under 300 slow exports of one tag among 60,000 in 128 ranges, and under 40 slow exports beside a stream of updates.

## Cause

`PinTable` was bounded by a count of versions and by native memory. A version with one tag still had a page table as long as that tag's index, about 20 KB here.
It also held the range's whole `EditLog`, which a checkpoint then could not release.

## Fix

- `TagDirectory.forkTags` keeps only the pages that exist, with their indexes.
- `RangeContent.forkTags` holds the log only if a kept tag is cold and has unsaved edits. A resident one is marked as rewritten, so that no fork evicts it.
  Such a version now takes under 1 KB.
- Versions of all tags, of long prefixes and of cold tags still hold more. `PinTable` measures what only pins hold with `HeapFootprint`, each second and after
  large additions, and releases the least recently used pins above a sixth of the heap.

The first version of the limit made six concurrent listings of a prefix with 60,000 tags evict each other: three got 504, and thirty still ended the nodes, as they had before.
Each had copied the list of keys in every range. A fork with over a sixteenth of the keys now shares the range's list. Six listings then succeeded, and of thirty, twelve got 504 and no node ended.

Charging each version its full size would be simpler, but listings and backups of an idle cluster share everything with the current versions, and would have evicted each other.

## Cost and what remains

An export that loses its pin reads the range again or fails, as it does far above the native budget. A lookup in a pinned directory is a binary search.
The last used pin always stays. The estimate omits the names of dropped tags, the masks of deleted rows and the indexes of replaced files.

## Tests

`PinHeapTest` fails without the limit. `RetainedTagsTest` checks the size and the content of a version with some tags.
