# Counts fail in the first seconds after a first load

The benchmark found it ([warm-start.md](../warm-start.md)).

## How it shows

On `local`, the first 10 s of 1,000 counts/s fail 17 to 2,347 counts, in all six runs of 69a9d54 and fa90885. The nodes use 27 to 28 of 32 cores then, against 17 to 20 later.
The next 10 s have a p99 of at most 200 ms. The benchmark's default warm-up of 10 s had hidden most of this.

## First attempt: the compiler's work

CPU time by thread, on three nodes with a quarter or a half of the users: in the first 8 s the optimizing compiler takes 4 to 6 CPU seconds per node, and code that it has not compiled yet
takes more. The load generator's own JVM adds 5 s. Nine nodes on one machine repeat that work nine times. Compactions after the load add about 1.5 s per node.

Per node, the compiler takes about 200 methods in those 10 s. About 150 are new to it although the warm-up ran, most in the read coordinator and in the editing of rows.
About 30 were discarded during the load, and 30 are discarded by the first real requests.

Not measured: how much the TLS handshakes of up to 3,000 new connections add once counts are late.

## The right guess, wrongly dismissed

The JVM unloads compiled code that was not entered for some collections, and its log showed a limit of only four during the load. But only one or two of the recompiled methods had been unloaded,
and `-XX:NmethodSweepActivity=0` changed nothing.
That experiment had three nodes and a load of 20 s, which was too short for the unloading. It was recorded as ruled out.

## Second attempt: a longer warm-up

On three nodes, the compiler's log showed the read coordinator below its thresholds after the warm-up, and the first large updates discarding the code of parsing and mapping.
Three times the counts, wider expressions, large updates and more tiles cut the optimizing compiler's time in the first 10 s from 14.6 to 5.7 CPU seconds. With half the users and fewer requests it was 8.1.
At full size that alone hardly helped. In the worst runs nearly all counts of the first three seconds failed, which the compiler's share could not explain.

A profile at full size on a busy machine did not show that either, but found that [counts starve updates in the client](counts-starve-updates-in-client.md).

## The cause

A profile at full size on an idle machine had 32 CPU seconds in code of the first compiler tier, most of it in the Vector API. On two of nine nodes, the log showed `FusedPass.combineOperands` and even `Bitsets.setBit`
compiled in the warm-up, never made obsolete, and compiled again 2 to 6 s into the counts. The JVM had unloaded them during the load, which runs no count, compiles much and collects often. It logs nothing for that.
Until the optimizing compiler reaches such a loop, it allocates every vector, and each count waits for the slowest node. The number of affected nodes explains the spread of the runs.

## The fix

`-XX:NmethodSweepActivity=0` turns the aging of compiled code off. Code that is obsolete is still freed.

| `local`, first 10 s, three runs each on an idle AMD EPYC | Failed counts of 10,000 | Count p99, ms | Warm-up of nine nodes at once, s |
|---|---|---|---|
| Neither | 4,186, 3,365, 1,539 | | 22 to 25 |
| The longer warm-up | 1,184, 1,444, 3,270 | | 41 to 45 |
| **No aging** | 0, 0, 0 | 1,936, 935, 922 | 22 to 26 |
| Both | 0, 0, 0 | 459, 457, 497 | 41 to 45 |

The first two rows alternated, and so did the last two. No update failed, and the answers were not checked.

**Undone.** Commit 6410803b has the longer warm-up, which took 28 instead of 10 s for three nodes on eleven cores of a Xeon. An independent tester (a model), area `last fixes`, found that it holds
about 70 instead of 25 MiB of heap, so a node with 64 MiB and 60,000 tags ran out of memory at each start. It was removed.

**Restored for larger nodes.** `WarmUpSize` selects the longer warm-up from 900 MiB of heap and four cores. Two cores would not finish it within the default 60 s, by an estimate from its CPU time.
The tester's script now passes at 64 MiB and at 1 GiB. Three idle runs of 5b8c4447 on the EPYC, with checked answers, failed no request, and had a count p99 of 524, 1,274 and 655 ms in the first 10 s.
**One run thus still exceeds 1 s.** Its cause is unknown; the steady p99 of that commit is [four times the release's](../cost-of-the-fixes.md). Smaller nodes keep the short warm-up, and were not measured.
The cost is about 19 s more until nine nodes on one machine are ready. `WarmUpTest` checks the selection and the requests; no test checks the latency.

**Test.** `ServerJvmOptionsTest.jvmOfANodeKeepsIdleCompiledCode` reads the JVM's log of the aging. My attempt to make a small program lose a method did not show the unloading.
