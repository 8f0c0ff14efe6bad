# The apply lock

## Problem

Updates applied on the event loop, which waited 2 ms for a running count and then copied what it edited. Under the analyst load a large range is almost always being counted,
so most updates copied, and the loop served nothing meanwhile. `StorageBenchmark --apply` shows the price, in nanoseconds per pair for runs of 1,024 pairs
(one thread of a shared machine, 2^21 users, median of three or five rounds):

| Stream | In place | On a copy |
|---|---|---|
| Analyst | 470 to 583 | 2,568 to 2,866 |
| Reference, whose popular tags are bitsets | 606 | 9,697 |

## Options

| Option | Verdict |
|---|---|
| A delta beside immutable tags | [It doubled the time of a count](delta.md#what-is-left) |
| Always copy, on a worker | Measured below as "no lock". A copy grows with the range, and a lagging range pays it again for each run |
| A `ReentrantReadWriteLock` | A waiter would hold a worker, and the simulator could not order the waits |
| **A phase-fair lock whose waiters are futures** | Readers that wait precede the next run, and a run that waits precedes new readers, so neither starves |

The lock is only an optimization. Reference counts keep a leased version intact, so a run may stop waiting at any time, and no safety argument mentions the lock.
A waiting count gets a newer version than it asked for, which rules L and F allow.

## What it costs counts

One node on 8 cores that it shared with the load generator, TLS, 12.6 million reference users in 5 ranges, 1,000 counts/s and 500,000 pairs/s. The variant changed every
8 s in one process. Other work loaded the machine's memory, and these runs did not check the answers. Three runs each, in order:

| Variant | Count p50, ms | Count p99, ms | Update p50, ms | Cores of the apply threads |
|---|---|---|---|---|
| A run waits up to 20 ms | 2.3, 4.2, 2.7 | 11, 29, 15 | 8.3, 12.5, 9.0 | 0.33, 0.38, 0.37 |
| A run waits up to 2 ms | 4.1, 2.8, 2.3 | 32, 17, 10 | 11.6, 9.3, 8.3 | 0.37, 0.38, 0.37 |
| No lock: a run never waits, and copies what a count holds | 4.8, 2.9, 2.2 | 25, 14, 99 | 15.3, 9.3, 8.0 | 0.51, 0.47, 0.40 |

The latencies follow the machine's noise, not the variant, so the lock's cost to counts is below what this method resolves. It saves a fifth of the apply CPU at this
low load of counts. The hottest range was locked for about 2 ms per run, 90 times a second, and a run waited 0.2 to 0.8 ms on average.

## The length of the wait

That test hid a collapse. On the whole `local` profile, nine nodes with 18 to 30 ranges saturated at 839 to 1,320 counts/s, against 1,891 to 2,249 in 0.3.0. At 1,000 counts/s the apply threads took 2.3 to 4.7 cores,
and 1.1 without counts, so runs were copying. Passes were allowed 40 ms of CPU and shared the workers, but a run waited only 20 ms. A timeout is the worst case of both options: new counts wait for the timeout, and then for the copy.

So the wait is now 100 ms, and a pass ends at 10 ms. A wide count releases the lock by itself after 20 ms, so that one client's heavy queries delay the others' counts no longer than before.
Both changes come from reading the code; their gains were not measured separately.

## Wrong guesses

- **Every evaluation takes the lock.** A throttled bulk evaluation, or one that waited for memory, then made each run wait for the full 20 ms. Those now keep their version and release the lock.
- **The timeout is rare.** On a cold JVM, one count a second of about 100 ms each caused 97 timeouts in a saturation test. Each made a run copy much of a 300 MB range.
  `orthant_apply_lock_timeouts_total` shows this state.
- **The loop may read the store between runs.** Under load there is no such time. It reads a `RangeSummary` and a view without data, which each run publishes.

## Tests

`ApplyLockTest` covers the order of turns, the timeout and the close. `UpdateRunTest` runs a replica with held leases. The simulator runs the workers' jobs in seeded order.
