# An exception in a read fails its request

## Problem

Any runtime exception of a worker halted the process. That is right for applying an entry, but a read changes no replica. A hedge or the client's retry then carried the same query to the next replica,
so one [race in a cache](bugs/tag-range-loses-name-of-dropped-tag.md) or one deterministic bug could take a range's majority.

## Options

| Option | Verdict |
|---|---|
| Treat it like an unreadable tag: no evaluation, and the coordinator asks another replica | A deterministic bug would repeat until the timeout, and look like an overload |
| Fail all jobs of the frame | A pass serves up to 256 counts of different clients, and nothing tells which plan threw |
| Repeat each job of a failed shared pass alone, and fail the one that throws again | Chosen |

## Design

`EvaluationTask` catches the exception, runs its cleanup, and reports a `ReadFailure` in an optional field of `Refusal`. The round ends at once, and `ReadContext` repeats a job that may have shared
its pass in a wide round, which has one job and joins no other. A failure there, or on a pinned version, is the request's own: 500, or 413 for the [limit of the heap](bugs/wide-sum-exhausts-heap.md).
The response names only the exception's class, since its message may have a tag that the client must not see.

An entry node of 0.4.0 skips the field. It sees a plain refusal from an evaluator, or a deferred job from a delegate, and repeats the job until its timeout.

An `Error`, such as a full heap, still halts the node.

## Two things that the halt had provided

- **Clean caches.** A stored set or change log whose update throws may be half updated, so it is discarded (`StoredItem.tryUpdate`). Repeated counts store only finished results.
- **Loud tests.** A simulated node fails its test at the first failed evaluation, unless the test has allowed them.

## Tests

`ReadFailureTest` and `EvaluationTaskTest.anExceptionEndsTheTaskAndReleasesWhatItHolds`.
