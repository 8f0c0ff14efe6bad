# Named definitions, relative dates and missing days

## The problem

In a trial with a warehouse's data, a saved audience was stale as soon as one user churned (7,246 against 7,245), and its dates had to be edited on the second day.
A 90-day window over 31 loaded days gave 715,991 users instead of 820,494, without a warning.

A stored expression is easy. The hard part is that it becomes an input of the answer, so the read promises must cover it: a query that begins after an acknowledged change must use
it (I4), and must still need only its own ranges (I7).

## Where the definitions live

Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Cluster metadata, like the retention rules | Nodes cache it, so a count could use an old definition. A fresh read needs the controller. It also has a limit of 2,048 entries |
| Metadata, and a change that waits for every node, like a token's revocation | A node that is cut off keeps answering with the old definition, unless leases and so clocks are trusted |
| Immutable versions, such as `@fans.v3` | Always right, but every user of a definition must be edited, which is the problem again |
| The content in the metadata, and only its version in each range | Small images. But a range can then know of a version whose content no reachable node has, which breaks I7 |
| The first range orders changes, and broadcasts them | A failed broadcast leaves some ranges ahead for good, so it needs its own repair loop, and a failed change has an unknown outcome |
| **The whole catalog in every range, changed by the staged commit** | Chosen. Locks, atomicity, deduplication and the recovery of a lost coordinator exist already. Splits, snapshots and `orthant recover` carry range state anyway |

Its price is a copy per range. Equal catalogs are interned, so a node has one on its heap and compresses it once. But every image in the log and every snapshot holds it:
up to about 4 MB at the limit of 4 MiB of incompressible text. A 4 MB catalog passed a split, a drain, a restart, a backup and a restore on four processes with 512 MB heaps.
Hundreds of ranges per node with a catalog near the limit were not measured. If that matters, write the catalog once per log file and let images name it.

The coordinator plans a change under the lock, so `Begin` carries an empty operation and `Stage` the real one. The alternative, a compare-and-set on the version, makes concurrent
writers abort each other. Under the lock all ranges have the same version, unless a recovery has lost entries. The coordinator then stages the whole catalog instead of a difference.
Nothing repairs such ranges before the next change; until then a query takes the newest version of its ranges and its node.

A restore stages the backup's catalog under its fence, and it takes effect when the range opens. Applying it afterwards would leave a moment with data and without definitions, and a crash there
could not be repaired by repeating the restore. Retention rules do follow the commit: the rules of an abandoned restore would drop the tags of whatever came next.

## How a query proves its copy fresh

| Option | Cost |
|---|---|
| A version in every `Evaluation` and `JobResult` | One round, but a field and a merge for every count, also without definitions |
| Replicas expand the text | Ranges switch at different instants, so one count could add up two definitions. The entry node also needs the expansion for limits and token checks |
| A check, and then the query | Two rounds. Used for pages, exports and saves, which hold something or have an effect |
| A check of one range only | Constant cost, but it cannot share the frames of counts. While a change is switching, a later query could see the earlier version |
| **A second job beside the count** | Chosen. It shares the counts' batches, and the read path does not know of it. After a change, each node repeats the counts that were in flight |

The expansion is textual. `@`, `{` and `}` were errors outside quotes, so no valid expression changes its meaning, and a save logs its expanded text as before. The parser's errors are mapped back to positions in the source.
The first design allowed a date only in an unquoted name. That excluded tags with spaces and the Python builder, which quotes every name, so a date may also end a quoted name.

The parts of a parallel export are separate requests, which could have straddled midnight or a change. The plan's opaque `version` now also holds the date and a hash of the expansion, so earlier clients are right too.

## Missing days

Each day of a date range is one more bit in the check for missing tags, from the same version as the count. A separate job could have called a day present that the count had not seen.
A day that one range of a frame has found is not looked up in the others.

## Measurements

`io.orthant.benchmarks.definitions.DefinitionBenchmark URL 5000`, three nodes and the client on 8 cores, 8 ranges with one user per tag, so that only fixed costs remain. The variants alternate, and every count is checked.
Other work shared the memory bandwidth. Counts per second in three rounds of 3 s:

| Count | 1 in flight | 32 in flight |
|---|---|---|
| Three tags | 1,616; 1,588; 1,573 | 18,028; 24,100; 19,466 |
| The same as `@name`, among 5,000 definitions | 1,643; 1,536; 1,642 | 15,503; 22,599; 14,807 |
| A range of 90 numbered tags | 1,333; 1,201; 1,287 | 1,616; 1,948; 1,642 |
| A range of 90 days, with the check | 1,409; 1,328; 1,302 | 1,486; 1,701; 1,475 |

A definition adds no measurable latency, and costs 6 to 24% of the rate of counts that do no other work. The check of 90 days costs 8 to 13% of that rate; its names are longer too.
The low rate of any tag range with 32 in flight was not investigated here. A change took a median of 23 ms up to 1,000 definitions, and 33 to 38 ms from there to 5,000.

## Checks

`DefinitionWorkload` runs in a third of the simulator's seeds. With 150 seeds it checked 1,984 expansions against 703 acknowledged changes. The planted bugs `definition-stale-copy` and `definition-not-locked` fail at seeds 8 and 15.
