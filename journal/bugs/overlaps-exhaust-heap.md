# Concurrent overlaps ended a majority

Found by an independent tester (a model), area `core`.

**How it showed.** With no fault. Three nodes with heaps of 256 MiB and 400 ranges; 64 threads sent `/v1/overlap` of 64 tags with `timeout_ms` 60,000 to one node.
The other two exited with `OutOfMemoryError` after 13 s. With 300 clients the entry node exited too.

**Cause.** Each range returns its whole matrix of 32 KiB, so one query takes 13 MB. An evaluator holds its matrices in `FrameWork` until the frame's last range ends, when the tasks have long
released their reservations. The entry node holds all of them in its `Round`. No budget charged either. The scheduler runs the frames in turns, so all of them were incomplete at once.
`/v1/counts` of 1,024 expressions (8 KiB per range) and the evaluators of idle times (4 KiB) had the same gap. A sample is one value per range, like any count.

**Rejected.**
- A permit of `largeResults`, as for breakdowns. A node with 256 MiB has two, whatever the size of the result, so medium overlaps would wait for breakdowns. It also leaves the evaluators unbounded, where several entry nodes add up.
- Summing on the evaluator. The entry node accepts or rejects each range's version by itself, so it needs each matrix.
- Charging the class's `TaskMemory`. A frame would hold a grant while its own tasks wait for one.

**Fix.** The size is known before the start: values times ranges times 8 bytes. `ResultMemory` reserves it from a `TaskMemory` of its own, which is fair among clients and lets one result exceed the limit.
`JobAdmission` does so for a query on its entry node, and `FrameAdmission` for a bulk frame on its evaluator. They have separate limits, and a frame's lease covers only local work, so there is no cycle of waits.
Queries of up to 8 values, and results of up to 64 KiB, reserve nothing. A query that must wait first probes its ranges, so that queries of an unavailable range fail instead of filling the queue.

**A wrong guess.** The first fix exempted all cheap queries, and passed with 300 clients. With 1,500 clients, overlaps of 10 tags (320 KB each) still ended all three nodes.
Cheap queries now have a third limit on the entry node, so that they do not wait behind large ones. Their frames, which they share with plain counts, do not wait on the evaluators.

**Cost.** No format or message changes. Large results wait, and may time out instead. The limits add up to three eighths of the heap. An admitted query of an unavailable range holds its lease until it fails, 0.4 to 2.5 s later.

One run each on real nodes, on four cores of a busy machine, with no exit. The last two had the third limit:

| Load on 400 ranges | Responses |
|---|---|
| The tester's 64 threads | 268 with status 200 |
| 300 clients, `timeout_ms` 120,000 | 324 with status 200 |
| 300 clients, default timeout | 98 with status 200, 1,354 with status 504 |
| 300 clients, `/v1/counts` of 1,024 tags | 529 with status 200, 2,415 with status 429 |
| 300 clients, overlaps of 10 tags, which are cheap | 1,519 with status 200 |
| 1,500 clients, overlaps of 10 tags | 2,270 with status 200 |
| 1,500 clients, overlaps of 4 tags, which are exempt | 2,880 with status 200 |

**What remains.** Only the limits on queries in progress bound the exempt results. Only the limits of the entry nodes bound the cheap results on an evaluator. All runs used one entry node.

**Tests.** `ResultMemoryTest`. Its tests of the entry node and of the evaluator each fail without their part of the fix. The first version of the former saw no frames, since the entry node evaluated all ranges itself; it now counts the frames for attestations.
