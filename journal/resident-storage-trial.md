# Resident storage: built, measured and not adopted yet

## Problem

Queries read segment files unverified, a pair takes 3.6 resident bytes, and sparse IDs are slow. Commit be5acc9 replaces the storage:
one resident copy, verified reads, dense rows, string IDs, `TO`, `SAMPLE` and query slices. Commit 61326fa removes it again, and
`git revert 61326fa` restores it with its own journal entries. Those entries cite working commits that be5acc9 combines.

## Measurements

An early state, without query slices and string IDs, alternated with 9f7d320 on 32 cores of an AMD EPYC. No answer was wrong.

```sh
bin/orthant bench local --data-dir /tmp/b --users 33554432 --heap 2g --secure --import-threads 16 \
    --warm-up 10 --duration 20,10 --counts-per-second 1000,6000
```

| | 9f7d320 | Resident copy |
|---|---|---|
| First load, s | 40.0, 43.9, 38.9 | 24.9, 21.4, 21.2 |
| Count p50 at 1,000/s, ms | 5.7, 5.6, 5.7 | 6.7, 7.4, 7.0 |
| Count p99, ms | 22, 20, 56 | 54, 50, 31 |
| Update p99, ms | 108, 147, 264 | 759, 135, 486 |
| Counts/s in overload | 3,188, 3,199, 3,116 | 3,419, 3,501, 3,839 |
| Resident bytes per loaded pair | not measured | 2.25, 2.28, 2.25 |

## Why it was removed

It converts a data directory for good, so it must be right before anyone runs it.

- A node with a 256 MiB heap stops during a large import, which fails three cases of `ImportTest`. The suspect is
  `RangeContent.readRows`, which copies a whole tag to the heap. One such run counted 168 million users instead of at least
  250 million, which is unexplained.
- `ControllerTest.logReplayAfterARestartOfAllNodesSplitsNothing` fails, because half-dense IDs get a dictionary.
- Latency is worse. Applying a pair took 665 to 3,600 ns on busy machines; the prototype took 150.
- String IDs have not run on real processes, and the cost of sparse IDs is not measured.
- `unknown_tags` asks every range a second time from the entry node, which fails `FanOutTrafficTest` with 59 peers of 60.
- Three tests were adapted and need an independent review: `SegmentDamageTest`, the damaged only replica in `DiskFaultTest`,
  and the stored bytes of sparse IDs in `ReplicaHostTest`.
