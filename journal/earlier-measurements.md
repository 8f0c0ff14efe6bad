# Earlier measurements

These runs were the performance page at commit 5ccc67b. Those of faults and of other operations predate the [resident copy](resident-copy.md).

All figures are measured. Unless a section says otherwise, they have three replicas, fsync on, and every answer checked. None was wrong.
[benchmarking.md](../docs/benchmarking.md) defines the workload and the method. [scale.md](../docs/scale.md) has the results on many machines.

The `local` profile is 9 nodes with 2 GiB heaps and the load generator on one virtual machine: 32 vCPUs of an AMD EPYC (Zen 5) with
AVX-512, 125 GiB of memory, JDK 25, run as root. It holds 2^26 users, 60,000 tags and 3.4 billion pairs in about 70 ranges. Unless a
row says otherwise, it takes 1,000 counts/s and 500,000 updates/s. Other guests of the host can triple the latencies, which are in
milliseconds. Measurements last 6 to 60 s; they include checkpoints, but not a full compaction of every range.

## Counts and updates

```sh
bin/orthant bench local --data-dir /tmp/bench --heap 2g --secure --import-threads 16 --connections 3000 \
    --warm-up 10 --duration 20,10 --counts-per-second 1000,5000
```

Three runs of release 0.1.0 (9f7d320) and of commit 58b6e44, alternately, on a machine that ran nothing else. The full rate starts right after the load,
which the release takes longer to absorb; 3 of its counts failed at 1,000 per second.

| | 9f7d320 | 58b6e44 |
|---|---|---|
| First load, s | 98, 70, 86 | 49, 50, 55 |
| Count p50 at 1,000/s | 50, 45, 31 | 13, 10, 12 |
| Count p99 | 3,329, 2,069, 1,025 | 169, 51, 62 |
| Update p99 | 2,469, 1,204, 1,072 | 970, 75, 77 |
| Cores used by the nodes | 25.6, 25.6, 24.4 | 20.8, 17.5, 19.0 |
| Counts/s answered of 5,000 | 1,817, 1,829, 1,911 | 2,896, 2,672, 2,439 |

The saturated rate is 1.46 times the release's, against a goal of 2. At that rate counts wait for seconds, and the rest are refused or time out.
The goal for a burst of 300 counts is half of the release's 180 ms. Commit 930ab15 took 529 ms in one run, on a busier machine.

## Roofline

| | Hardware limit | Measured |
|---|---|---|
| One count, one thread | 54 MB of operands at 42 GB/s: 1.3 ms | 2.8 to 3.0 ms without pending updates |
| Counts on all cores, in one process | 59 MB at 186 to 231 GB/s: 3,200 to 3,900 counts/s | 1,840, 2,411 and 3,656 in passes of 1, 16 and 128 (`benchmarks/peers --threads 32`, commit d5467ee) |
| Counts on the cluster, with updates and TLS | 3,377 counts/s, from the bandwidth in the same run | At most 2,224, or 66% against a goal of 70% (commit d38480e, 4,000 offered). At 2,000 offered, p99 was 1.3 s |
| A burst of 300 | 90 ms | see above |
| Updates | 0.5 µs to apply a pair, on three replicas: 0.75 cores | 6.1 cores (commit 72e5d4c, which still had two commit rounds) |

Java has no prefetch instruction, so a count cannot set the bits of its sparse tags while it waits for its dense ones. Updates are
limited by messages and log entries: each request of 5,000 scattered pairs becomes an entry in every range.

## During faults and range changes

```sh
testkit/faults bench --work-dir /tmp/faults --warm-up 40
```

Commit d14b1ab, one run on a busy host, with all traffic between nodes passing through proxies. Faults hit the leader of the most written range.
The rows cover the requests that start during the event. No request failed.

| Event | Count p50 | Count p99 | Count max | Update p99 | Update max |
|---|---|---|---|---|---|
| None, 15 s | 12 | **58** | 112 | **89** | 133 |
| Leader paused for 2 s | 13 | 47 | 67 | 1,064 | 1,078 |
| The client's only endpoint paused for 2 s | 11 | **107** | 129 | 1,044 | 1,050 |
| Leader killed | 8.0 | 50 | 71 | 548 | 577 |
| Its restart, in sync after 5.1 s | 14 | 94 | 140 | 121 | 136 |
| Leader cut off for 5 s | 10 | 55 | 151 | 1,111 | 1,122 |
| Leader's disk slow for 5 s | 8.4 | 38 | 54 | 59 | 69 |
| Leader's network slow for 5 s | 12 | 92 | 144 | 1,041 | 1,092 |
| 8 splits | 28 | **116** | 244 | 368 | 473 |
| 8 moves | 15 | 66 | 106 | 86 | 158 |

The goals for the count p99 are 100 ms during a fault, and 75 ms during splits and moves. On a quieter host, commit 75aa896 had 18 ms without an event
and 16 to 43 ms during them.

Growing from 6 to 12 nodes and shrinking back caused no error (`--nodes 6 --scenarios grow,shrink`, commit d9677d1). The count p99 was
275 ms while six JVMs started and took replicas, on a machine that was not otherwise idle, and 51 ms during their removal.

## Beside other work

```sh
testkit/faults bench --work-dir /tmp/bulk --secure --scenarios steady,steady,bursts,exports,import,overload,backup,cold_start
```

Commit 930ab15, one run whose answers were not checked, on a busy host where the steady load takes 21 of the 32 cores. Bulk work
[slows down](../docs/operations.md#sharing-a-node) while counts queue. The goal is a count p99 of at most 1.5 times the first row's, and every other row misses it.

| Beside | Count p50 | Count p99 | Update p99 | Failed | Time of that work |
|---|---|---|---|---|---|
| Nothing | 13 | 45 | 78 | 0 | |
| The nodes' first 300 exports of half of all users, 30 of them stalled | 74 | 661 | 407 | 0 | 24 s |
| An import of 425 million pairs | 36 | 188 | 1,261 | 0 | 34 s |
| Another client's 4,400 counts/s, sent from the same machine | 3,620 | **4,457** | 2,416 | 0 | |
| A backup | 3,261 | | 7,521 | **347 counts** | 114 s |
| A restart of all nodes, from the first count at the full rate | 37 | **1,062** | 626 | 0 | ready after 25 s |

On a cluster near saturation, take backups when fewer updates arrive.

## Evaluation on one thread

```sh
benchmarks/peers --seed 211 --rounds 3 --analyst-queries
```

One run on the `local` data after 90 s of updates, on a virtual machine with 16 vCPUs of an AMD EPYC with AVX-512, beside up to three other benchmarks.
Figures are milliseconds per count, the median of three rounds. [evaluation.md](../docs/evaluation.md#comparing-with-other-engines) has the method.

| Tags | Shape | Orthant | Only loading the operands | RoaringBitmap 1.6.30 | CRoaring 4.7.0 | ClickHouse (chdb 3.4.0) | Valkey 9.1 |
|---|---|---|---|---|---|---|---|
| Zipf | `a AND b AND NOT c` | 1.23 | 0.841 | 2.69 | 2.13 | 9.15 | 5.63 |
|  | 10 in groups | 3.84 | 2.54 | 15.7 | 13.7 | 46.7 | 17.0 |
|  | 20 in groups | 7.06 | 5.11 | 29.3 | 26.2 | 95.6 | 32.3 |
|  | OR of 20 | 5.86 | 5.04 | 18.9 | 15.9 | 98.9 | 28.5 |
| Uniform | `a AND b AND NOT c` | 0.394 | 0.155 | 0.392 | 0.341 | 5.38 | 5.76 |
|  | 10 in groups | 1.38 | 0.354 | 4.03 | 3.83 | 13.8 | 17.7 |
|  | 20 in groups | 2.51 | 0.787 | 6.38 | 8.02 | 27.2 | 31.3 |
|  | OR of 20 | 1.96 | 0.709 | 11.7 | 9.36 | 27.0 | 28.3 |
| Densest | `a AND b AND NOT c` | 1.46 | 1.31 | 14.7 | 8.82 | 19.8 | 5.80 |
|  | 10 in groups | 3.94 | 4.36 | 17.0 | 16.8 | 59.6 | 16.8 |
|  | 20 in groups | 7.45 | 8.81 | 35.8 | 39.1 | 111 | 31.4 |
|  | OR of 20 | 6.50 | 8.57 | 32.7 | 34.1 | 94.0 | 28.1 |
| Reference mix | | 4.28 | 3.33 | 16.5 | 14.6 | 59.1 | 20.9 |
| | Orthant's speedup | | 0.8 | 3.9 | 3.4 | 13.8 | 4.9 |
| | in the worst round | | 0.8 | 3.9 | 3.0 | 13.2 | 4.1 |
| | goal | | | 4, missed | 3 | 12 | |

On three sparse tags Orthant ties with RoaringBitmap and loses to CRoaring. CRoaring 4.7.0 is the newest version in conda-forge; 5.8.4 was 1.4 to 1.6 times as fast in
an earlier experiment, and the goal would be missed against it. With `-XX:UseAVX=2` and 2^24 users, the speedup over RoaringBitmap is 2.6. On an eighth of
`many-users` it is 5.8.

Orthant spends memory for speed: a tag becomes a bitset from a density of 1/64, and in Roaring from 1/16. All tags take 1.88 bytes per pair, without the allocator's
spare capacity. The other engines hold only the queried tags, which are denser than average: Valkey in 8.56 bytes per pair, the rest in 0.86.

In these queries of the same run, each of the 30 daily tags holds about 4% of the users:

| Query | Milliseconds on one thread |
|---|---|
| Any of 30 days, with demographics | 12 |
| The same with TO | 12 |
| 10% of that with `SAMPLE`, measured with a slower, scalar hash | 83 |
| At least 3 of 30 days, with demographics | 18 |
| Any of 1,000 listed tags | 181 |
| At least 50 of all tags | 16,189 |
| Overlaps of 16 tags | 35 |
| Breakdown of t1 by all tags | 4,471 |

## Storage and other data shapes

A pair of the `local` data takes 1.82 bytes per replica on disk after compaction, and 2.11 to 2.16 in memory (the three runs above).
One node with 2^23 users and 500,000 updates/s settles at 2.25, since each checkpoint may copy one of its 10 ranges (commit 9049d70, one run).
A first load can take several times that until about two minutes after its end. For full speed, a node's tags should fit its
[memory budget](../docs/storage.md#memory-budget). A node with 32 cores loads 6.5 GB from the page cache and serves in 10 s.

`benchmarks/peers --profile NAME --peers none --update-seconds 10` counts the reference mix on one thread, and compares that with only loading the operands.
The figures are milliseconds, the median of five rounds at commit bc04757 on a shared machine. These counts are not checked.

| Profile | Pairs, billion | Count | Only loading | Ratio |
|---|---|---|---|---|
| `LOCAL` | 3.4 | 5.62 | 4.84 | 1.16 |
| `HEAVY`: 520 tags per user | 4.4 | 0.68 | 0.67 | 1.02 |
| `MANY_TAGS`: 600,000 tags | 4.2 | 3.46 | 2.84 | 1.22 |
| `MANY_USERS --range-bits 26`: 4 billion IDs with sparse tags | 3.4 | 128 | 54.9 | **2.33** |

The goal is a ratio no higher than that of `LOCAL`. `MANY_USERS` misses it: its tags are lists, whose members a count sets one by one, in 60 times as many tiles.

### More data than memory

One node with a heap of 512 MiB and `-Dorthant.residentBytes=440000000` served 2^24 users, whose tags take 1.7 GB (commit 8db7d66, one run of 20 s).
At 100 counts/s and 125,000 updates/s, count p50 was 6.5 and p99 29. With half that budget, 7% of the counts timed out. The page cache was not limited,
and the process reached 1.7 GB in a run that included the load. A listing of tags with their sizes reads every evicted tag.

## Kinds of user ID

`io.orthant.benchmarks.ids.IdBenchmark --users 4194304 --rounds 9` runs the reference workload in the store and the evaluator, and checks every count.
The figures are medians of one thread's CPU time at commit 5420fd7, on a shared 32-core machine.

| | Dense | Snowflake | Hashed | UUID string |
|---|---|---|---|---|
| Count, microseconds | 456 | 485 | 498 | 491 |
| Update, ns per pair | 583 | 811 | 853 | 1,395 |
| Export, ns per ID | 1.1 | 127 | 214 | 396 |
| Resident bytes per user | 97 | 105 | 115 | 159 |
| Of those, the ID dictionary | 0 | 8.6 | 8.6 | 53 |

On one node with 2^21 users, at 300 counts/s and 100,000 updates/s, count p50 was 2.0, 2.0, 2.1 and 1.8 in that order (commit b884ca4, one run each).
The first load took 5.5 s as bundles of dense IDs, and 37, 40 and 110 s as CSV of the other kinds.

## Disk writes

Bytes that the kernel counts per updated pair and replica, log included. `benchmarks/disk-writes` runs 3 nodes with 2^22 users and
60,000 tags for 480 s, once per figure. That ends before the half-hourly removal of deleted data, which adds at most 1.3 bytes.

| Beside 166,667 updates/s | Bytes |
|---|---|
| Nothing | 31 |
| 100 user deletions a second | 31 |
| One drop a second | 31 |

Over four rewrites of all data, in 600 s with `PAIRS_PER_SECOND=500000`, it is 33 bytes.

## Deleting and expiring data

`benchmarks/write-operations NEW_DIRECTORY [--id-type string]`: three secure nodes with 4 million users, through the Python client. The figures are medians of five
runs, in milliseconds. Other jobs kept all cores busy, so compare them with each other only.

| Operation | Integer IDs | UUIDs |
|---|---|---|
| Drop by prefix, of 1 and of 2,000 tags | 46, 74 | 64, 112 |
| Drop by list, of 1 and of 2,000 tags | 40, 100 | 84, 90 |
| From a new retention rule to the drop of 1, 2,000 and 20,000 tags | 886, 669, 2,262; slowest run 16,003 | 878, 542, 1,918 |
| Deletion of 1 and of 500,000 users | 11, 495 | 14, 1,142 |
| Likewise, with `suppress` | 12, 601 | 10, 1,682 |
| Reload of all users, with 0 and with 500,000 suppressed | 168, 220 | 3,460, 4,347 |
| 20,000 updates, of which none, 1% and all are deletions | 165, 164, 172 | 155, 166, 166 |
| 20,000 updates by a token with a tag prefix | 198 | 182 |

## Parquet and CSV

Seconds of `time orthant import FILE` in three alternating runs, on three nodes with 2 GiB heaps that already held the data. DuckDB wrote the files.
All ran on one 32-core machine, at a load average of 15 to 43 from other work.

| Input | CSV | Parquet |
|---|---|---|
| 10,000 pairs | 0.44, 0.49, 0.45 | 0.61, 0.59, 0.58 |
| 2 million pairs | 0.58, 0.61, 0.53 | 1.00, 0.95, 0.88 |
| 20 million pairs | 1.73, 1.73, 1.83 | 1.71, 1.65, 1.62 |
| 100 million pairs | 8.5, 6.6, 8.5 | 6.7, 6.5, 7.2 |
| 10 million users, three `--tag-columns` | 2.02, 1.93, 1.82 | 1.71, 1.61, 1.57 |
| The same with `--replace` | 2.8, 2.9, 2.9 | 4.2, 4.7, 3.8 |
| 3 million users with string IDs, three `--tag-columns` | 3.63, 3.68, 3.38 | 3.88, 3.67, 3.63 |

Parquet matches CSV where it loads in [parallel slices](../docs/import-formats.md#parquet). It is slower as one request: up to 2 million rows, or with `--replace`.

## Other operations

The first five rows are from `bench local --heap 2g --import-threads 16 --bulk` at commit 3e143b8, with no other load.

| Operation | Result | Conditions |
|---|---|---|
| First load | 62 million pairs/s, 55 s | |
| Top 20 of 60,000 tags | 0.47, 0.30, 0.27 s | |
| Save of 35 million users | 0.06, 0.03, 0.02 s | |
| Import of Roaring files, 8 at a time | 87, 85, 75 million pairs/s | |
| Import of one CSV stream | 4.8, 6.0, 5.6 million rows/s | |
| Kafka ingest, one process with its start-up | 0.74, 0.82, 0.85 million records/s | `IngestBenchmark` on the `local` data, commit 7889721 |
| Backup of 3.4 billion pairs, 5.5 GB | 19 s | likewise, one run |
