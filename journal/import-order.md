# Files have no order unless the user states one

## The problem

Rows with an `op` column depend on their order. Up to 0.3.0, the order of several files came from their names: 620 lines classified counters, dates, times, UUIDs and partitions.
Nine journal entries, starting with [numbered partitions](bugs/numbered-partitions-out-of-order.md), each fixed another naming scheme, and three known issues remained. `3101` before `0102` is a date or a counter, and a shell
sorts a pattern before the command sees it. No rule for names can be complete, and each failure left the wrong users in a tag with exit status 0.

## The decision

The files of a command are a set. Two of them *conflict* if one removes a pair that the other adds. Without a conflict every order gives the same result, so the files load in parallel. With one, the command is
refused, unless `--in-order` states that its arguments are a sequence. The files inside one argument remain a set.

`InputCheck` reads every file with the node's own parsers (`LocalReader`), so `0017` and `17`, or two Unicode forms of a tag, are one pair there too. The same pass gave three more checks:

- An invalid file is found before any loads. That replaced the joining of small parts into one request, which had served only this purpose, and only up to 8 MiB.
- Two files whose names give one tag, such as `golf/users.txt` and `ski/users.txt`, are refused. Only `--replace` had checked that.
- The [shape of string IDs](import-rules.md#text-that-is-no-id) is judged over all parts.

## Options

| Option | Result |
|---|---|
| More rules for names | Rejected, see above |
| Modification times | They do not survive a copy |
| Take the arguments' order as stated, and check only directories | `day*.csv` looks like a stated order, and is none |
| Refuse all commands with several files and an `op` column | It refuses the usual job output, whose parts hold different users |
| Intersect each batch with an `IdSet` of the removals | Not built: a merge is linear in the removals, once per batch of 131,072 rows |
| A hash table of removed IDs per tag | Chosen. It is charged 72 bytes per pair; beyond a quarter of the heap, the passes repeat for partitions of the IDs |

[An earlier entry](bugs/guessed-file-order.md) had rejected this design for "a second pass and unbounded memory". The partitions bound the memory, and the pass costs this much:

| `orthant import`, in seconds | 0.3.0 | With these checks and [the rules for rows](import-rules.md) |
|---|---|---|
| One CSV file of 218 MB: 5 million rows, 4 tag columns | 5.5, 6.2, 5.1 | 5.1, 6.1, 5.7 |
| The same rows in 8 parts | 3.9, 3.4, 3.1 | 6.2, 4.4, 4.4 |
| 4 files of a million rows, a quarter of them removals | 2.8, 3.4, 3.8 | 5.0, 4.7, 4.4 |
| 10,000 Roaring files of 2,000 IDs | 6.0, 5.8, 6.5 | 5.0, 5.3, 6.2 |
| One file of a million UUIDs | 2.5, 3.9, 4.4 | 3.4, 4.1, 3.6 |
| One file of 2 million rows with an ignored JSON cell | 2.4, 2.0, 2.1 | 2.4, 2.8, 2.6 |
| Parquet with 2 million rows and 30 text columns, 3 of them used | 2.5, 2.4, 2.3 | 3.0, 3.1, 2.7 |

Each version had one node with 1 GiB of heap. The runs alternated, after one that is not listed, on a machine with 32 cores and a load average of about 52, so differences below 20% are noise.
The parallel load did not pay for the two extra passes over the removals here, as had been hoped.

The first version also checked every single file. That made the import of one CSV file of 218 MB take 7.6 to 10.1 s instead of 4.9 to 5.7 s, and gained little: a node validates the first 64 MiB of a request itself,
so a smaller file is still read once. Reading only files of string IDs twice was tried next, and was wrong: a Parquet file with one invalid row left 1,850,000 pairs in the cluster, and a late error can show that
earlier rows were misread. So each file that may exceed 64 MiB is checked, Parquet in the slices of its upload, since one reader of a whole file exhausted a heap of 52 MB. With 3 million rows and 4 tag columns,
three cores for the command and the node together, and a load average of 100, alternating after a first run:

| Seconds | Read once | Checked first |
|---|---|---|
| CSV of 115 MB | 2.3, 2.0, 2.1 | 3.6, 3.4, 3.2 |
| Parquet | 3.4, 3.0, 3.1 | 5.8, 6.1, 5.5 |

## What remains

- A file that adds and then removes a pair conflicts with another that removes it, although every order gives the same result.
- A string ID counts by its 63-bit position, so a collision can cause a needless refusal, but no wrong result.
- `--in-order` with a pattern that sorts wrongly applies that order. The command prints it first.
- A file that changes between the check and its upload is not noticed.

## Tests

`InputCheckTest.refusesExactlyTheSetsInWhichOneFileRemovesAPairThatAnotherAdds` compares the check with a model on seeded sets, with and without partitions.
`ImportArrivalTest.conflictingFilesLoadOnlyAsArgumentsInAStatedOrder` covers arguments, a directory, an archive and a replace.
