# Start-up time of the command line

## Problem

`orthant count` took 0.87 s for a count of a few milliseconds. The class loading log showed where it went: picocli,
Netty's initialization, and Jackson's mapper for node discovery.

## Options

Mean of 8 or 10 runs of `count` on a local cluster. The 32-core machine had a load average of about 50 from other work, so
wall times were noise; the table gives user plus system CPU, which that load also inflates. Compare within a series only.

| Series | Option | CPU |
|---|---|---|
| 1 | No cache | 2.33 s |
| 1 | JDK 25 ahead-of-time cache, trained on common commands against a stub | 1.51 s |
| 1 | That cache without class linking | 1.60 s |
| 1 | The cache, and switches that skip Netty's JFR events and foreign-function setup and picocli's SQL converters | 1.29 s |
| 1 | A classic static CDS archive, and the switches | 1.13 s |
| 1 | That, and only the C1 compiler | 0.77 s |
| 2 | The cache, the switches and C1 (chosen) | 1.16 s |
| 2 | That, with only the jars that a count needs | 1.00 s |
| 2 | That, with all jars, and picocli's classes rewritten to a Java 8 class file version | 0.85 s |

I expected the cache to cut the time to a third. It does not, because it leaves out picocli's classes: they have an old
class file version, and still load from the jar. Rewriting them fixes that, but it would mean shipping a patched library.
The static archive was a little cheaper in its one series, but takes two steps to create and keeps no method profiles.

## The exit

Wall time stayed about 0.3 s above the time of the last class load. A JVM that exits waits up to 300 ms for threads in
native code, and the client's I/O threads were blocked in a selector. They now stop when the last client closes. Wall
time against a stub, three alternating series of 6 runs, load average about 50:

| Option | Mean of each series |
|---|---|
| Before | 942, 826, 786 ms |
| Stop the I/O threads (chosen) | 647, 635, 461 ms |
| That, and node discovery without Jackson's mapper | 680, 628, 560 ms |

The second idea gained nothing, since discovery runs beside the request and the command does not wait for it. I dropped it.

## The rest

`Main` builds picocli's model for the named subcommand only, and a count's request and response use Jackson's streaming
API instead of the mapper. Both were there from the start, so they have no figure of their own.

`bin/build`'s check for changed sources takes 19 ms.
