# Queries in slices

[one-scheduler.md](one-scheduler.md) has since replaced `QueryScheduler`.

## Problem

An evaluation of a range held its worker until it ended, and checked for cancellation only before it began. Wide queries waited in one
FIFO queue, so a few expensive ones blocked all pattern counts and tag listings, long after their own clients had received 504.

## Design

`QueryScheduler` gives the next slice of about 1 ms to the account that has used the least time. `EvaluationTask` runs the steps of one
range and checks deadline and cancellation before every slice. Counts, overlaps, trial saves, export blocks, breakdowns and listings use it.

- Each wide request has an account. Cheap counts have one together, since they share passes and cost about the same: serving the newest
  first would make the oldest time out in an overload. A retry gets a new account, and so goes first.
- A paused task keeps its open tags and scratch memory. So an account resumes its started tasks before it starts others; from two started
  tasks per worker on, an account may have only one; and there are at most as many more as the heap has units of 32 MiB. Past that, a new
  query waits until a task ends.
- It replaces the deque of interactive tasks with its rule for retries, the FIFO order of wide queries, the breakdown's own resubmission
  and pages of 256 tags, and three copies of the handling of unreadable tags.

## Result

Three nodes with two workers each on a shared machine, 2^22 users and 60,000 tags. Three simultaneous `/v1/counts` ask for
`AT_LEAST(k, t*)` with k from 1 to 100, and get 504 after 5 s. The other queries start 1 s after them, one after the other.
CPU time is that of the bulk workers, polled from `schedstat`.

| | Before (6d808bd), one run | After, three runs on one cluster |
|---|---|---|
| Work continues after the 504 | 29 s (observed for 30 s), 100 CPU seconds | 0, 15 and 0 ms |
| `ANY(t1234*)` | 504 after 5 s | 12, 21 and 10 ms |
| A listing of 10 tags | 504 after 5 s | 20, 18 and 16 ms |
| `ALL` | 5 ms | 10, 9 and 6 ms |

## Tag ranges after the shared dictionary

With one dictionary per node, a pattern or tag range was resolved in one call, and charged only for the names that it selected. So a slice grew with the node's names, and
`TagRangeSlicingTest` had been relaxed to match. Names that lie between the bounds but lack their form cost nothing at all: ten operands over 20,000 of them ran in one slice.

`SelectionScan` now tests 1,024 names per step, and each tested name is charged. The test has its first bounds again: over 20 slices for ten operands, where the single call gave 6.
An estimate cannot pause, so it samples 16 candidates of a longer scan. A cached result takes no step. The time of a slice was not measured.

These still resolve in one call, unless the result is cached: a comparison or sum over a tag range, the plan of a repeated count, and `explain`. So does the sorting of new names, once per name.

## Not built

- One pool for all work. Cheap counts and wide queries have a scheduler each, on their existing pools. With one queue, saturating cheap
  counts would starve exports, and wide queries would compete with the event loop at normal thread priority.
- Accounts per client, which need the client's identity in frames. A client with many requests gets a share for each.
- The admission window, burst gate, bulk pacer and worker pinning remain, because removing them needs the burst and export benchmarks.
  Pinning now applies per slice. The effect of slices on steady and burst latency was not measured.
- Parsing, copying staged tags and the search for similar tag names are not sliced.
