# Counts fail in the first seconds after a first load

The benchmark found it ([warm-start.md](warm-start.md)). It is open.

## How it shows

On `local`, the first 10 s of 1,000 counts/s fail 17 to 2,347 counts, in all six runs of 69a9d54 and fa90885. The nodes use 27 to 28 of 32 cores then, against 17 to 20 later.
The next 10 s have a p99 of at most 200 ms. The benchmark's default warm-up of 10 s had hidden most of this.

## What is known of the cause

CPU time by thread, on three nodes with a quarter or a half of the users: in the first 8 s the optimizing compiler takes 4 to 6 CPU seconds per node, and code that it has not compiled yet
takes more. The load generator's own JVM adds 5 s. Nine nodes on one machine repeat that work nine times. Compactions after the load add about 1.5 s per node.

Per node, the compiler takes about 200 methods in those 10 s. About 150 are new to it although the warm-up ran, most in the read coordinator and in the editing of rows.
About 30 were discarded during the load, and 30 are discarded by the first real requests.

Not measured: how much the TLS handshakes of up to 3,000 new connections add once counts are late.

## A wrong guess

The JVM unloads compiled code that was not entered for some collections, and its log showed a limit of only four during the load. But only one or two of the recompiled methods had been unloaded,
and `-XX:NmethodSweepActivity=0` changed nothing.
