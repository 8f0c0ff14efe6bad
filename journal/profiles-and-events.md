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
| **Sum on the node, in up to 32 partitions per level** | Bounded heap, nothing written before the end of the input, and equal inputs give equal batches |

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

## Summing in parallel

Blocks were parsed by four threads, but one thread put every pair into a hash map, spilled it, and did so again for each level: 37 s of a profile of two imports that took 58 s.
Its maps saved nothing, since 98% of the pairs of daily tags are distinct. Now that thread only distributes the sorted pairs, and the partitions are sorted and summed three at a time.
An input with few distinct pairs now writes more to the temporary files, since only each block is summed beforehand. A check of the minutes also spares most timestamps the pattern for midnight.

One node with 2 GiB on 8 reserved cores of a busy machine, 2 million users, 8 million rows per Parquet file, and `orthant import` with a cold JVM. Each audience equalled DuckDB's 24,806.

| Seconds, in alternating runs | Orders, `--sum` | Views, `--count-rows` | Profiles, `--upsert`, unchanged |
|---|---|---|---|
| Hash maps on one thread | 33.8, 27.8, 28.7 | 37.6, 34.1, 34.3 | 7.7, 7.7, 7.2 |
| **Sorted partitions** | 16.3, 13.3, 14.1 | 14.4, 11.6, 10.9 | 9.6, 6.8, 6.7 |

The pattern of a timestamp is now a third of the parsers' time. Profiles still have one batch in flight, since a user's last row decides.

## Many tags

The names of one atomic import had to fit one record of each range, about 40,000 tags, which 450 sections over 90 days exceed.

| Option | Verdict |
|---|---|
| Target the template's prefix | Would empty the days that the input lacks. It is what `--replace-prefix` does |
| A larger record | Every range holds it, and the switch blocks its updates |
| **Parts of 1 MiB of names, one after another** | Bad input still loads nothing, since all is summed first and all parts are checked for members. A failure between parts needs a repetition with `--replace` |

A million rows with 125,955 tags loaded into three nodes in 26 s, and their values added up to the number of rows.

My first version gave every part the import's producer and sequence. A request commits once, so the later parts were skipped as duplicates, without an error. The test caught it; they now have no producer.

## Changed rows without a mode

`--tag-columns` without `--upsert` or `--replace` left a user who had moved in both countries.

| Option | Verdict |
|---|---|
| Upsert by default | Silently loses values of tables with one row per value, and of jobs that accumulate days |
| Refuse only rows that conflict | Exact, but the ranges would have to compare the whole input before the first write |
| Refuse in the node | The clients' own retry of a partial first load would be refused |
| **The command refuses if the column has members, and none has two tags** | One count. Columns that already have several tags per user load as before. It also refuses a repetition and a file of only new users, which then need an option |

The API and the clients still add, as `mode=add` says.

A second run of 144 spellings found one misread: `#DIV/0!` in a column of amounts was skipped like a missing value, which gave a smaller sum. It is now refused.
