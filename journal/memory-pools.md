# One tree of memory pools

## Problem

Each fix of an exhausted heap had added a private fraction of the heap. A review counted 19 classes and a sum of 2.6 heaps; the caches of repeated counts came later. So every component was bounded, and the node was not.
Nobody had seen all of them full at once, and I did not try to: this design follows from the arithmetic, not from a failure.

Several of those limits were also held while a request waited for an unavailable range, which broke P4 for the requests behind it. Three tests showed that, and were expected to fail.

## The tree

[Storage](../docs/storage.md#heap-pools) has the table, and `MemoryUse` is its source.

| Option | Why not |
|---|---|
| Fixed shares that sum to less than the heap | 23 pools would get 3% each. Every documented limit would shrink fourfold or more, although a node rarely needs more than two of them at once |
| One shared pool without guarantees | 300 stalled exports would stop updates |
| Callbacks that make a cache or a request release memory | A lock order between the event loop, workers and HTTP threads, for memory that is needed within seconds, not microseconds |
| **A guarantee and a maximum per pool, and a shared rest that is lent by rank** | Chosen. The maximums are the old limits, so a node with one kind of load behaves as before |

A limit is computed from at most four atomic counters when a user asks, and a pool below its guarantee touches only its own. A plain count reserves nothing in any pool of requests. I did not measure the cost, which is a few atomic additions per update.

**No waiter is woken by another pool.** Instead a pool that holds nothing always grants one request. That avoids both the wake-ups and a deadlock, and costs the strictness of the bound:
one import, one large result and so on can exceed it. So can the state, which never waits for requests. The guarantees are 40% of the heap, the shared part is 35%, and the last quarter absorbs that.

**A wrong first version** kept one pool for all writes, of which bulk writes could take half. When the limit falls, bulk writes that were admitted under the higher one hold the whole guarantee, and small updates get 429.
A rule of the form "half of the limit" does not survive a limit that moves, so bulk writes have their own pool. I found that by reasoning, not in a run.

The limits of tag names and producers stay fixed, since their refusal is a final 413, which must not depend on the load.

Outside the tree are the records of open tag operations, whose limit the first range's leader decides for all nodes; the queues of the transport, in direct memory; and tags, stored sets and edit streams, which share the
[budget of native memory](../docs/storage.md#memory-budget).

## Queries and unavailable ranges

Large results had a semaphore and a probe, and overlaps had leases and another probe. Neither probe covered the check for tags that the query's interval lacks, which asks all other ranges.

| Option | Why not |
|---|---|
| Take the lease after the checked first round | Every waiter would hold pins, and evict those of the running queries |
| Give the check 50 ms under the lease, and repeat the query without it | 100 such queries and two leases still take 2.5 s |
| Probe all ranges first | A query of healthy ranges would wait 400 ms for a range that it does not need |
| **Run the tag check in the probe, and let the query reuse its unverified tags** | Chosen. "Unverified" is always a true statement, so it needs no consistency with the later read |

A lease now always follows a probe, also if memory is free, since a query of a stalled range would otherwise hold it until its timeout. That costs results above 64 KiB one more round, of no evaluation.
If a holder fails all the same, its range has failed since the probe, and the waiters probe again instead of each holding a lease for 400 ms.

Merging the pages of idle times into the pool of large results at first let two run on a heap of 256 MiB. `DropCostTest` caught it; they keep their 64 MiB.

## Imports

An import that waits really holds its heap, which is why [earlier attempts](bugs/stalled-range-blocks-imports.md) failed. The tree can lend that heap: after 3 s without progress, the import's charge moves to `stalled_imports` if another needs its permit.
When that pool is full, an import that has waited 10 s for a range fails, so no number of them blocks other ranges. Its batches leave the pool of bulk writes too.

A stalled *sender* is never failed, since a pipe cannot be repeated. So for those the threshold only doubles.

## Other unbudgeted memory

| Case | Change |
|---|---|
| Names of dropped tags that pins hold | None was needed. Since names are shared, `TagDictionary` counts those of every retained version; the test looked at the wrong estimate |
| Parquet in zip or gzip | The estimate copies the content to a temporary file and reads its footer. That is up to three more copies per source; their time was not measured |
| A Kafka poll | The client has no limit in bytes, but ends a poll when a deserializer throws, and retries that record in the next one (`CompletedFetch.fetchRecords` of 4.4.0). `PollLimit` uses that. The client logs each as an error, so that logger is off |
| A TLS listener | One ApiVersions request of 14 bytes before the client starts. A reply that begins like a TLS alert gives a message that names the setting |

One compressed batch per partition is still held whole by Kafka's client.
