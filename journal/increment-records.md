# Records of increment imports

## Problem

Each batch of an increment had a producer of its own, named after the increment ID and the batch's index. That failed in [four ways](bugs/repeated-increment-applies-twice.md): the cut of the
batches depended on the order of the rows, nothing bound an ID to its input, the producers were in the namespace of the token, and backups hold no producers.

## Options

| Option | Verdict |
|---|---|
| Keep the producers, and add a digest | A restore still forgets them. Backups could store them, but a restore joins ranges, which had applied different batches |
| A staged commit whose copy starts from the current values | Atomic, but needs a new kind of staging, locks on all tags and a majority in every range. A lost response still needs a record |
| An ordinary stream, driven like a Kafka partition | Needs no new code in the ranges. But a seek goes to all ranges, against I7, and only a wall clock could expire it |
| **A position in the stream table, with its own rules** | Images, splits, recoveries and backups already keep those per interval of IDs. No format changes |

## Design

The node sums the input, and hashes the batches. A *claim* goes to each range that the input touches, and records or compares that digest. The batches then follow one at a time, so one
index per interval says which are applied. The steps are ordinary updates whose producer ID encodes the key and the digest (`IncrementStep`), from feature version 2 on.

- **The batches are a function of the sums.** `PairSummer` cuts by the number of pairs before the summing. If it has merged any pair and has several batches, it runs again over its own output.
  The digest covers the cuts, so a release with other cuts refuses a repetition instead of misapplying it.
- **The key is the ID and the template's text before its first placeholder.** With the ID alone, `spend:` and `orders:` could not both be named after their file, as the manual suggests.
  The token counts only if it may not change that whole prefix, so tenants cannot collide, and a job may change its token.
- **Records expire** after 25 hours of the range's clock, counted from the restore for restored ones. They are hidden from reads of streams, and erasures do not store their offsets.
- **Upgrades.** Below feature version 2 the producers stay. Afterwards, a claim that finds one continues with them if both cuts are equal, and otherwise refuses.
  A node that has not yet heard of the new version would not see a record that another node has made; that window is the delay of the cluster's metadata.

Two inputs with one ID whose users lie in disjoint ranges are not compared. Each then applies once.

## Cost

Three nodes and the command on four cores of a busy machine, in alternating runs. Each figure is the range of six imports, in seconds.

| Input | 0.4.0 | Now |
|---|---|---|
| One row | 0.6 to 0.9 | 0.5 to 0.8 |
| 3 million distinct pairs | 3.5 to 7.3 | 3.4 to 7.1 |
| 3 million rows of 1.9 million pairs, which are summed twice | 3.4 to 4.0 | 3.6 to 4.4 |

One batch is in flight instead of up to 16, which will cost more on a network with long round trips; that was not measured. The sums take their temporary disk space twice.
A range holds at most 40,000 records, which count against the budget of producers.

**A node that had missed the rise of the feature version** repeated an import in the old way, which ignores the records, and doubled its sums. An independent tester (a model), area `upgrade`, found it.
Below version 2, a node now fetches the current metadata before it chooses. The tester's script gave 200 before and 100 after; the project has no test of it yet, since that needs the old program.
