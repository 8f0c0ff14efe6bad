# Repeated counts

## Problem

80% of the [analyst workload's](analyst-benchmark.md) counts repeat one of 14,000 audiences every 3 to 10 s. Updates reach every range about 50 times a second, so a cache by version
would never hit. But few of those edits concern a given audience: by the generator's shares, a few hundred rows in a range of two million.

## What is stored

| Option | Verdict |
|---|---|
| Push each edit to the audiences that read its tag | 187,500 edits/s times thousands of audiences per attribute, also for those that are never asked for again |
| Each audience's members | Up to 7.8 MB each |
| **Per range, the count and its position in the [edit stream](edit-stream.md)** | 24 bytes. A repeat evaluates the edited rows as they are, and as they were with the edits undone |

An expression is known by half of the SHA-256 of its text. The canonical plan would also match other spellings, but it takes a parse to find, and is too long to send to other replicas.
A weaker hash would let one client choose a text that changes another's answers.

Three conditions make a stored count usable, and each has a test that fails without it:

| Condition | Otherwise | Caught by |
|---|---|---|
| The edits since its position are applied to it | A stale answer | The planted bug `repeat-ignores-edits`, at seed 1 |
| It covers the whole range | A count of an interval answers for all IDs | `repeat-of-part-of-range`, at seed 1 |
| The tag dictionary has the same epoch | A pattern no longer selects the ID of a dropped tag, so its drop goes unread | `RepeatedCountsTest.aDropIsSeenAfterTheDictionaryHasForgottenItsTags` |

The dictionary counts a new name before it can find it. A plan that was resolved in between lacked the tag, and seemed current until the next new name, so its repeats missed that tag's edits.
The plan now keeps its missing names and looks them up again. The simulator cannot show this, since its tasks are atomic; `ResolvedPlanTest` stages the state, and three of its four cases fail without the lookup.

## Which replica has it

| Option | Verdict |
|---|---|
| Always the same replica | Evaluators move with load and hedges, and after a fault a third of the ranges would scan for every count |
| All replicas evaluate | Three times the work |
| The entry node keeps it | A repeat enters anywhere |
| A log index on every edit, so that any replica can use any count | It constrains how updates merge edits, for the few counts that the next option loses |
| **The evaluator sends (hash, count, log index) to the range's other members** | A receiver that has published a version at exactly that index knows its own position for it |

I had guessed that replicas would share 70 to 80% of their indexes. At 6 update requests a second they shared over 99.8%; a count that is lost leaves the previous one in place.
Storing it for a later version is the planted bug `repeat-shared-at-later-index`, which seed 2 catches.

Only expressions that a node has seen twice are sent, so a workload without repeats sends nothing. At first they went every 50 ms, which took 12% of the CPU time of messages in a
simulated overload of 24 nodes; with 150 ms it was still 18% on 1,000 nodes that count one expression all the time. So an expression is sent for 0.2 s in every 2 s.

## The rest of a repeat

With the scan gone, compiling and looking up names took 0.7 of 3.1 cores of workers, on a busy machine where a lookup cost over a microsecond. Each node did that for each count. So the plan of a repeated
count is kept, with the outcome of its check for unknown tags and its digest. Those two hold until a save, replace, drop or restore (`TagState`). The list of operands, half of the memory, is not kept.

The entry node still parses every count. Over half of that was the regular expressions that check a tag range's bounds, so the parser keeps the last 8,192 ranges.

## Result

A tenth of `analyst-local` in three ranges of 2^21 users, on three nodes that shared 8 cores of a busy machine, with compiled code. One run, whose answers were not checked. [The full size](scheduling-by-cost.md#result) is less favorable.

| Load | p50, p99, ms | Workers' cores | Per count |
|---|---|---|---|
| 1,000 counts/s without repeats | 6, 29 | 2.1 | 2.1 ms |
| 2,000 with 80% repeats | 4, 44 | 1.85 | 0.9 ms |

In a profile of the second, the scans took 0.79 cores, and the changes of the repeats 0.47, or 0.1 ms per repeat and range. 74% of all counts of a range needed no scan, of the 80% that repeat.

## Limits

- **A start is cold.** At full size, 14,000 audiences at 15 to 20 ms each take 210 to 280 core-seconds, beside the new counts. That is over 20 s of all spare cores, so the first seconds refuse counts.
- **A new day changes the text of every window,** 35% of the audiences. By the same arithmetic their scans add 11 to 15 cores for one period of the repeats.
- A count that is repeated less often than every 30 s gains only on ranges without updates.
