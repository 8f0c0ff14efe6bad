# Importing profiles and events

**Problem.** Values and `assign` existed only as updates. A file of changed profiles left a user in two countries, and a table of orders could become only the days with an order, not their amounts.

## One mapping

`RowMapping` turns the cells of a row into updates, for tables and for Kafka's JSON records. It allocates strings per cell, so plain imports keep their parser, which reads from the character buffer.
A Parquet list reaches the node as a cell joined with U+001F, which no tag can contain. That character in the header selects the mapping.

Puts and assignments do not commute. A batch keeps each user's last row, one batch is in flight, and all files of a command are one request. Parallel files would be faster,
but a user in two files would get either value.

## Sums

| Option | Why not, or why |
|---|---|
| Send each block's increments as it is read | A bad row or an overflow would leave a part loaded, and the check for existing tags needs all names first |
| Sum in the command line | The HTTP API and both clients would lack it |
| Stage increments in the ranges | Staging may repeat a batch, which is harmless only for adds and puts |
| **Sum on the node, by hash aggregation with 32 partitions per level** | Bounded heap, nothing written before the end of the input, and equal inputs give equal batches |

Without a mode, sums go through a replace that first finds its tags empty, under their lock. So two concurrent imports cannot both pass the check, and a failed one leaves nothing.
The node answers only after it has written all sums. The clients' usual wait for a response, 2 and 6 minutes, would have limited the input, so it is longer for these imports.

## Applying an increment once

The producer of an import does not help: a repetition takes a higher sequence on purpose, and a lane refuses an earlier batch as stale. So each batch of sums has a producer of its own, derived from an increment ID.

| Source of the ID in the command line | Why not, or why |
|---|---|
| A hash of the input | Needs no state, but after a drop of the tags, the same import would silently load nothing for a day |
| Random | A repetition after a failure would count twice |
| **Random, kept in a file until the import succeeds** | The same command continues. It fails to help on another machine, for which there is `--increment-id` |

An atomic increment, in which the staged copy starts from the current values, would need no ID after a failure. It needs a change in the ranges, and is not built.

## Checks

Three nodes ran on one machine whose cores were about four times oversubscribed, so the times are only upper bounds.

| Check | Result |
|---|---|
| 1 million profiles and 6 million events from Parquet, days in `America/New_York`: women of 25 to 34 with over 200 spent and three visits | 10,811 users, as in DuckDB 2.0 |
| Times of those imports | 7.6 s for the profiles with `--upsert`; 28.6 s for 5.6 million sums |
| `kill -9` of the command and of a node while 2.9 million increments were written, then the same command | The users with any, one and at least six events equal DuckDB's: 747,850, 186,607 and 177,968 |
| 35,000 tags in one atomic import | 9 to 11 s |
| CPU time of the plain parser, 6 million rows, best of 5, in three alternating runs | Pairs: 171 to 191 ns per row before, 181 to 193 after. A tag column: 181 to 215, and 183 to 208 |
| 121 spellings of two small files, as spreadsheets and people save them | None misread. Currency signs, thousands separators and dates outside ISO 8601 are refused with line and value |

## Left as it is

`--tag-columns` without `--upsert` or `--replace` still adds, since tables with one row per value rely on that. So a file of changed rows without the option leaves users in their old tags too.
