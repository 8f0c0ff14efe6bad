# The codec, the transport and the threads of a node

All figures are from a shared 32-core machine at a load average of about 20, so they are upper bounds.

## Problem

On small VMs a request and its reply cost their sender 80 to 140 microseconds whatever their size, and a node may have one
core. So the number of system calls and thread hand-offs matters more than bytes, and background work must not delay a count.
The same code also has to run in a single-threaded simulator.

## Codec

One generic codec encodes records by their components, through method handles. Hand-written codecs for some 35 message types
were rejected without a measurement: each is a place for an unchecked length. Protocol Buffers would have added a generator
and a second set of types beside the records that the simulator prints and compares.

| Measurement | Result |
|---|---|
| A Raft frame with 20 responses, 308 bytes | about 3 microseconds to encode and 3 to decode, 17 ns per field |
| The same with `-Dio.netty.noUnsafe=false` | 2.8 to 3.3 and 2.2 to 3.4 microseconds: within the noise, so the default stays |
| Building the codec in a cold JVM | 350 to 460 ms, once |

Primitives are boxed on their way through the handles. A generated class per record would avoid that; it was not built, because
a message of that size spends over ten times longer in the kernel of a small VM. The codec is a quarter of the simulator's CPU time,
so it is the first thing to try if a profile of a real node ever shows it. One did; see [update-cost.md](update-cost.md).

The encoding has no field names or numbers. A changed record would be misread silently, so a test pins each schema to its
version. Every value takes at least one byte, which lets the decoder reject an element count before it allocates.

## Transport

The node's event loop is the Netty loop of its sockets, so a message needs no hand-off. Messages are encoded straight into one
buffer per connection, which becomes one checksummed frame after the tasks that are queued.

| Two nodes on loopback, three runs | Time per request and reply |
|---|---|
| One in flight | 103 to 127 microseconds |
| 64 in flight, so they share frames | 5.9 to 6.3 microseconds |
| Requests of 1 MiB, four in flight | 467 to 576 microseconds, about 2 GB/s |

- **Half-open connections.** `TCP_USER_TIMEOUT` was the first idea. It needs epoll, and it sees nothing when a proxy or a paused
  peer's kernel still acknowledges. Instead each end answers received messages within 750 ms, with an empty frame if it has
  nothing to send, and 3.5 s of silence resets the connection. An idle connection costs nothing. The timeouts count ticks, so
  a pause of the node itself does not expire them.
- **Simultaneous opens.** Both connections stay readable, and both ends send on the one that the lower node ID opened. Closing
  the other at once would have lost the messages in it.
- **A second process with a member's ID** at first took over that member's connections, since the newest connection wins. Now a
  peer that has not joined cannot change a known address.
- **Task quantum.** Netty runs queued tasks for up to a second before it polls the sockets again. The loop sets 1 ms.

## Workers

The interface suggests one pool with priority queues. There a count waits for the end of whatever task is running, which on
one core is always the case during an export. With one pool per priority the kernel preempts instead. One core, a task of
1.1 ms arriving every 3 to 6 ms, and an endless chain of competing tasks of about 2.6 ms; three runs of 300:

| The competing tasks run | Median latency, ms | p99, ms |
|---|---|---|
| not at all | 1.1 to 1.2 | 2.4 to 5.9 |
| in the same pool, as behind a priority queue | 2.0 to 2.5 | 3.7 to 4.2 |
| in their own pool | 1.0 to 1.1 | 1.1 to 3.9 |
| in their own pool at niceness 5, deferring to queued counts | 1.0 to 1.1 | 1.2 to 2.0 |

The p99 column is mostly noise, as the first row shows. The separate pool gives the whole gain in the median; this test is too
light to show what the niceness adds. The niceness is only 5 because a starved thread delays every safepoint.

## Disk

- Opening the directory fsyncs every file. After `kill -9` the page cache holds bytes that were never synced; the next process
  would read them, acknowledge them, and lose them in a later power failure.
- Heap buffers were first written in slices of 256 KiB, to bound the JDK's temporary direct buffers. Segment files need writes
  of 2 MiB to get huge pages in the page cache, so that is the slice now.
- Mappings belong to `Arena.ofAuto`, so no reader can touch an unmapped file. The price is that a deleted file keeps its space
  until a collection, which the node requests at 1 GiB of deleted mappings or after five minutes.
