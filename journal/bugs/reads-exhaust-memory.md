# Concurrent queries ended nodes

Found by two independent testers (models), areas `storage` and `limits`. A review (by a model) noticed that the two tests which bounded a query's memory had been deleted with the previous evaluator.

**How it showed.** In three ways, all with legal requests:

| Load | Memory | Result |
|---|---|---|
| Eight clients of `AT_LEAST(2, a, b, c)` on 32 cores; batches of 400 wide unions; 64 nested thresholds | Scratch: 4 MiB pooled per thread, 60 to 110 MB per shared pass, 17 MB of registers | Direct memory, which Netty shares, ran out |
| 36 breakdowns or listings of 400 million users | An audience of 50 MB on the heap for each | The heap ran out |
| 60 counts over evicted tags | A private copy for each operand | 2 GiB with a budget of 64 MiB |

**Cause.** The scheduler limited the number of started tasks, and assumed 32 MiB for each. Nothing measured what a task took, and pools kept it per thread.

**Rejected.**
- Reserving an estimate before the start. Merged lists and evicted tags depend on the data, and their worst case is hundreds of times the usual one.
- Waiting in the middle of an evaluation. Tasks that each hold a part would deadlock.
- Refusing the query. A replica's refusal makes the coordinator ask the next one, which has the same load.

**Fix.** A read reserves plans, operands, scratch, masks, audiences and evicted tags from a `MemoryAccount` before it allocates them. `TaskMemory` has an eighth of the heap's size for each class of work.
A task that cannot grow frees everything but its version, waits for twice its grant, and starts again. It still counts as started, so waiting tasks hold a bounded number of versions.
One task at a time may exceed the limit, so every query can finish. A quarter of the limit lets other clients pass a waiting task. The first 256 KiB need no grant.

What that one task takes is bounded too:
- A shared pass ends at 24 MiB of merged lists. Without that, the pass of the test takes 133 MiB.
- The operands of an evaluation share one copy of an evicted tag.
- A threshold above its operand count is lowered to that count plus one. Folding it to the empty set would change whether the plan reads the known users, on which nodes of two releases must agree.
- A save's trial measures its rows tile by tile, and keeps none.

Scratch and audiences are now native segments that are freed at once, into one bounded pool. A thread keeps at most two of 512 KiB, and its buffers on the heap shrink with the heap per core.

**Cost.** No format or message changes. A restart repeats a task's work so far. Queries that need much memory run one after another, and may time out instead.
Ordinary counts showed no cost beyond the noise. These are three alternating runs of the `small` profile on four cores of a busy machine. The saturation rate was not measured.

| | Commit 69a9d54 | With the fix |
|---|---|---|
| Evaluator alone, ms per count on one thread | 0.396, 0.439, 0.392 | 0.396, 0.398, 0.326 |
| One node with 512 MiB at 500 counts/s: p50, ms | 1.7, 1.9, 1.8 | 1.7, 2.1, 1.3 |
| p99, ms | 8.4, 9.5, 8.8 | 8.7, 10.7, 6.0 |
| Cores used | 1.1, 0.9, 0.9 | 1.0, 1.1, 0.9 |

**What remains.** A pattern loads each evicted tag whole for every 64 tiles. With a budget of 64 MiB, 60 concurrent counts of `ANY(t*)` over 15 tags of 8 MiB all timed out; the nodes peaked at 790 MiB. See [pattern-reloads-cold-tags.md](pattern-reloads-cold-tags.md).

**Tests.** `SmallHeapTest`, scenarios `THRESHOLDS_ON_MANY_THREADS` and `BREAKDOWN_OF_DENSE_RANGE`, ran out of memory before the fix. `QueryMemoryTest` has the two restored bounds, and a test for each of the first three
bounds above, which fails without it. `TaskMemoryTest`, `EvaluationTaskTest` and `ReadMemoryTest` cover the waiting and the restart.
