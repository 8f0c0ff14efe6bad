# Groups

## Problem

In a trial, a token for counts listed other teams' audiences, and read one person's profile through the breakdown of a tag with one member. Teams had no read limit and no quota.

## Patterns: refuse or narrow

| Option | Why not, or why |
|---|---|
| Send the prefixes to the replicas, and filter matches there | Plans, stored sets and the results of repeated counts are keyed by text. Each key would need the scope, one forgotten key would be a leak, and every count would pay |
| Rewrite `ANY(*)` into one pattern per prefix | Reuse is safe, but a shared definition would have another count for each group without saying so. A tag range cannot be cut by a prefix at all |
| Refuse what could match another tag (kept) | A text has one result for everybody, so no cache changes. The refusal depends on the text alone, so it does not reveal which tags exist |

`ReadScope` has all rules and travels in `ReadOptions`. Every expression of a caller becomes an `Expansion`, whose constructor checks it. Listings and breakdowns send their narrowed prefixes to
the ranges, since filtering afterwards breaks `limit`, `next_tag` and the pruning of `top`. `GroupsTest` fails for an operation of the OpenAPI file that it does not classify, and sends each read with tags
and definitions that hold a marker word. With six checks removed at once, 8 of its 14 tests failed.

Reading the code found four paths that name tags without being asked: suggestions for a misspelled tag, also in the trial of a save; those for a definition; the dependents of a deleted definition;
and `tag_incomplete`, which names all targets of a concurrent operation. The last has no test.

Wrong guess: that a tag range stays inside a prefix that both bounds have. Numbers compare by value, so `team1/a:1 TO team1/a:2` matches `team01/a:1`. The check uses the text before the first digit,
which costs prefixes with digits their tag ranges.

## The minimum audience size

The first version withheld a sum with its count. The test that searches all responses for a small tag's numbers failed on an aggregate over `ALL`, and that showed a direct leak: `SUM(small)` over a large audience is the size of `small`.
Now a second job counts the users with a value other than 0, only for callers with a minimum.

Masking a finished breakdown would leave the order, `top` and `min_count` as a binary search on small counts, so they are masked before the ranking, and pruning is off. A save of a small audience is refused,
because the shrinkage error of a later replace prints the tag's size. Exports check the whole audience, since their parts and last pages are small by nature.

In the Java records, -1 for a withheld count would have been added up by existing programs. Their accessors throw instead.

Noise, or tracking of overlapping queries, would stop differences. The first gives up exactness, and the second needs shared state on the count path.

## Several groups

A plain union gives a member of "export on A" and "count on B" the export of B. A scope per prefix would be exact, but an expression mixes prefixes. So the role `export` and the minimum are those that hold for all readable prefixes.

## The share

The queues, quotas and round robins are all keyed by client ID. Weights would have changed each of them on the count path. Hashing a group's members over N client IDs changes none. It is a cap and not a
reservation, and two active members may share one ID while another is idle. Its effect under load was not measured.
