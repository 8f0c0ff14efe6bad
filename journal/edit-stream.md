# The edit stream

## Problem

Stored unions and repeated counts must follow a range's updates without evaluating again. Under the analyst workload, about 90,000 consumers a second each ask for the edits
of about 60 tags in one range since up to 10 s ago. Most of those tags have no edit, and a hot range has a million edits in that time.

## Options

| Option | Verdict |
|---|---|
| [The first design](sparse-storage-format.md#the-edit-stream): one batch per run, with a group per tag | Dropped before it was built. A consumer visits every batch since its position: 1,000 batches times 60 binary searches, or a scan of a million groups. Either costs more than the evaluation that it replaces |
| The last edit's number in each tag's slot, and a link per edit | A slot has no space for it, and every update would pay for links that nobody may read |
| Sorted segments that are merged by age | Reads are as cheap, but the partial segments at both ends need a scan, and it needs a merge policy |
| **One flat sequence, with hash chains by tag ID that the first reader links** | An update appends 8 bytes. A read costs one bucket per tag, plus that tag's edits and about two of other tags |

These costs are estimates; only the last option was built. Appending is below 1% of the samples of the apply threads.

## What became simpler

- **A position is a count of edits,** not of batches. Equal positions mean equal content, so the check of an unchanged range is one comparison.
- **No groups, layers, times or values.** Checkpoints keep their own batches, so the stream serves only derived results. A changed value makes its consumers evaluate again.
- **The limit belongs to the range:** 30 s of its clock, and one edit per two rows, which is at most 6 bytes per user. Catching up with more would cost more than an evaluation. So no budget per node is needed.
- **The content owns the stream, not the store.** The writer's fork takes it over. Any other fork that is edited, such as a right half or a view with switched tags, starts its own, so no caller has to
  remember to detach it.
- A read copies its edits under the stream's monitor. So a cursor needs no close, and the writer frees segments without reference counts.

## Tests

`EditStreamTest` compares random reads with a list, through trimming and growth of the buckets. `VersionEditsTest` checks that an old version and its edits give the current one.
