# The read protocol

**Problem.** A count touches every range and must reflect every acknowledged write, without clocks, and without waiting
for an election when a leader is paused. The rules for that, L and F, came with the design and its randomized model.
This entry is about how the coordinator applies them. `ReadRules` holds the rules; `Round` and `Tiling` the rest.

## Decisions

**The unit of work is a batch, not a query.** All queries of a batch began before its first frame was sent, so one set
of attestations serves them all. Acceptance costs time per range and batch; only the final sums are per query. Queries
batch only if they have the same interval, so a range without a majority never delays a query that does not touch it.

**One repair loop instead of a state machine per failure.** A planning pass looks at the gaps of the tiling and asks for
whatever each lacks: an evaluation, or attestations. The first pass is the normal case. A late node, a stale route, a
split, a failed rule and a refused frame all end in another pass. Late replies still count.

**An evaluation always carries its descriptor.** Leaving it out when the coordinator's generation matches would save
about 30 bytes per range. But a route for the unknown half of a split is a guess, and then safety would depend on the
routing cache. Not built.

**A parent replaces its half; it is never combined with it.** The obvious way to fill the gap beside an accepted left
half is to ask an unsplit replica for the right part only. Each piece is then fresh, but an update that the parent
applied atomically just before the split would show in one piece and not in the other. So a replica always evaluates its
whole range, and a tile that covers accepted tiles replaces them.

**A retry asks the members of the evaluated configuration too.** If a paused leader has committed the removal of a
fourth voter and the followers have not, their versions need three of four attestations, and the route no longer names
the removed node.

**Call IDs start at random.** With a counter from zero, a delayed reply to a call from before a restart would pass as a
fresh attestation.

## Unknown tags

There is no global dictionary, so "unknown" means that a fresh version of every range lacks the tag. Each evaluation
returns a bit per operand, and the coordinator intersects them.

| Version | Cost |
|---|---|
| every range looks up every operand | `hasTag` was 6.4 of 119 points of worker CPU on a loaded 2-core VM |
| an operand that one range of a frame knows is not looked up in the others | one lookup per frame for most tags; not measured by itself |

The second version can report a known tag as missing, if the evaluation that found it is not accepted. So a missing
operand always leads to a second, exact round over all ranges, which ends as soon as every operand is found. The same
round serves interval queries; it gets half of the remaining time, and what it cannot settle is `unverified_tags`.

## A lost majority

A range fails when a majority of its voters has been disconnected, or silent for 1.5 s, and the query has waited 0.4 s;
or when they respond but have not attested for 2.5 s. Nodes that answer probes but are slow give `timeout`, never
`range_unavailable`. The query goes on until every other range is settled, so `failed_ranges` is exact.

## Admission

A fixed limit cannot both admit a burst of 300 at one node and keep latency low when all nodes are full: 384 per node is
over a second of work on nine nodes. So the limit is 2,048 until the mean latency has been above 400 ms for 1.2 s. Then
it becomes 150 ms of the measured throughput, until a window passes without a refusal. `AdmissionControlTest` drives it
with a model server at three times saturation. The benchmark's client keeps at most 300 counts in flight, which is
below the lowest limit for the whole cluster (384), so it shows overload as queueing in the client instead.

That floor failed with expensive counts. `many-users` has a capacity near 70 counts/s, so 300 counts in flight take nearly their timeout of 5 s.
Almost all of them timed out after most of their work. Two rules now apply:

- Once the mean latency has passed 2.5 s, the floor falls to 1.25 s of the measured throughput.
- A node is hedged or avoided for its silence only after a quarter of the usual latency. Its busy event loop had looked like a failure.

| Code | Offered counts/s, seconds | Answered counts/s |
|---|---|---|
| Tasks of up to 160 plans, whatever they cost | 50, 25 | 13 |
| Tasks of up to 40 ms, and [wider cached tags](tag-cache.md#wide-ranges) | 50, 20 | 48 |
| The same | 100, 15 | 2 |
| With both rules | 120, 30 | 41 |

One run each, and the two rules were not measured by themselves. The last row is still far below the capacity. A fifth of that run's evaluations were on
followers, whose tags are not cached.

The first version of the floor broke P4, as a review showed. Queries on an unavailable range hold their slots for 400 ms, so their refusals kept the floor low, and 66 to
92% of the queries on other ranges were refused. One window of fast queries now restores it.
