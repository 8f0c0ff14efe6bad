# Checking every answer of a benchmark

## Problem

Every count of a run must be checked, while 500,000 updates/s touch all 60,000 tags: even the rarest tag gets 0.7 updates
per second. On the `local` profile the cluster needs all 32 cores, so the check can take none during the run. On `full`,
one copy of the data is about 37 GB, more than a client machine has.

## Options

| Option | Verdict |
|---|---|
| A live copy in RoaringBitmap on the client | Not built. About 22 ms per count on `local`, as much CPU as the cluster, and too large for `full` |
| Check only tags that are not written | Not built. It would see no stale read and no lost update |
| A fixed pool of queries, with each count maintained per update | Estimated, not built. About 12% of all updates touch a given Zipf query, so a minute costs some 100 µs per query and chunk on `local`. With 2,000 queries that equals evaluating each one anew; it gains about 10x only on `full`, and the cluster would see repeated queries |
| Record times and answers; afterwards generate one chunk at a time and replay the run on it | Built |

## What makes the replay work

- **Everything is a function of a seed and an index.** A client records two timestamps per update request and per count.
- **Updates commute.** With 43,000 updates/s on the densest tag, concurrent requests soon add and remove the same pair, and
  the client cannot know their order. A hash assigns each pair to adds or to removes. The price is that the few densest tags
  run out of absent pairs in the newest IDs within about a minute, so more of their updates change nothing.
- **Removes hit present pairs without stored data.** Chunks consist of independently seeded blocks of about 16 members.
- **Bounds by user, not by count.** Adding the number of concurrent updates to each side would accept errors of thousands.
  The replay evaluates only the users that a concurrent request changes, in three-valued logic. Since no query names a tag
  twice, the bounds are the tightest that hold without knowing the ranges.
- **The cluster holds the run's state**, in tag names, so later runs and other machines need no files.

## Measurements

32-core AMD EPYC, shared with other work (load average about 10).

| Step | Cost |
|---|---|
| Generating `local`, 3.40 billion pairs, as Roaring bitmaps | 2.6 s, 62 core-seconds |
| Generating one update request | 0.86 ms |
| Checking 30,000 counts and 3,000 requests on `local` | 11.7 s, 278 core-seconds |
| The same with counts of 5 ms and updates of 15 ms | 21% of the answers have one allowed value; the mean width is 39 |

The estimate had been 3.5 µs per count and chunk; it is about 7. A profile shows 33% in setting the bits of sparse tags and
18% in OR over bitsets. That was left alone, since a plain evaluator is what makes the oracle trustworthy. Extrapolated, one
minute of `full` takes 8,000 core-seconds, or two minutes on eight machines of 8 cores.

The bounds widen with latency: a mean of 224 at a median of 28 ms, and 1,300 in an overloaded run. A single lost update can
hide in them, so the run ends by comparing the size of every tag exactly.

## Wrong guesses

- Giving the load generator 60% of the memory made ZGC warn about `vm.max_map_count`. The default of 25% is enough, because
  the replay makes several passes if the updates do not fit.

## Out of memory on `full`

One check on 200 machines ran out of memory, after overloads in which thousands of updates had failed. Its log was lost. I suspected the pairs
of the replay, but 40,000 requests in a heap of 1 GiB passed, and 280,000 in 8 GiB kept under a third of it live. The only unbounded part was
each answer's list of concurrent requests, which is now two indexes into the order of sending. That this was the cause is not confirmed. The
result file is now also written before the check, so that a failed check does not lose the latencies.

Since then, 392,000 answers of `full` took 4 minutes on 12 machines of 8 cores.
