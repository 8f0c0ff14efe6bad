# The HTTP server

A count costs milliseconds of evaluation, so HTTP should cost tens of microseconds. The update stream is the harder load:
5 million pairs/s arrive as JSON with one object per pair. Imports and exports must stream in bounded memory.

All figures are from the shared 32-core machine at a load average of 30 to 80. They are CPU times where possible, and only
their ratios mean much.

## Netty's codec, with no framework

The node transport already uses Netty. Vert.x Web was the alternative; it was not built or measured. What it would have
supplied is a router and body buffering. The router here is one map lookup, and the buffering needs a memory reservation
before the first body byte, so both would have been replaced anyway. The price is the connection state machine in
`http.exchange`: pipelining, `Expect`, draining a refused body, and backpressure. `HttpServerTest` covers it on raw sockets.

CPU time of the HTTP threads per request; one node, `wrk` with 16 connections, alternating runs of 6 s after a warm-up run:

| Request | Microseconds |
|---|---|
| `GET /healthz`, answered on the same thread (runs of 3 s) | 17.6, 24.9, 25.2 |
| `POST /v1/count`, with two hand-offs to and from the node's loop | 42.8, 43.6, 41.9 |
| The same with TLS and a token | 57.0, 55.0, 57.5 |

About half of a count's HTTP cost is the floor of any request. TLS from the JDK plus the token's SHA-256 add 13
microseconds, so a native TLS library was not tried then. It is used now; see [tls-provider.md](tls-provider.md).

## Reading while a request runs

Turning reads off during a request is the simplest way to order pipelined requests, but the node then does not see a
disconnect and cannot cancel the query. The handler keeps reading and pauses only when a further request has arrived.

## Parsing updates

Bodies of 5,000 updates with one ID each, 49 bytes per pair. CPU nanoseconds per pair, three alternating runs:

| Variant | Time | Allocated bytes per pair |
|---|---|---|
| Jackson's tokenizer alone: the floor with this library | 183, 105, 116 | 0 |
| Tokens straight into the batch (kept) | 303, 224, 333 | 182 |
| Data binding to records, then the batch | 346, 334, 333 | 453 |
| A tree, then the batch | 401, 365, 387 | 638 |

The guess was that streaming would be several times faster than binding. It is between equal and 1.5x, within the noise of
this machine. It stays for its lower allocation, because it stops at the 1,000,001st pair without having built the rest,
and because its errors name the exact path. At 5 million pairs/s it needs under two cores of the whole cluster, so a
hand-written tokenizer is not worth its risk.

Bodies above 8 KiB are parsed on the worker pool below the priority of counts. At 300 ns per pair the largest body would
otherwise block an I/O thread, and every count on it, for 0.3 s.

## Memory

A body reserves its `Content-Length` before it is read. Reserving bytes as they arrive was rejected on paper: many large
bodies would each get part of the budget, and all would fail. Requests of up to 8 KiB reserve nothing, so bulk traffic
cannot lock counts out.

With a 256 MiB heap, concurrent bodies of up to 64 MiB (dense, scattered, one long string, one long number, deep nesting)
each got 200, 400, 413 or 429, and counts kept working. That run showed a flaw: a page of IDs reserved memory for its
`limit`, not its result, so 59 of 60 concurrent requests with `limit` 1,000,000 were refused, and would have been for an
audience of three users too. The fault test hit the same 429. Pages of 4,096 and 65,536 now run first, and a larger
reservation is made only if more IDs follow.

## The first request after a restart

The first count on a restarted node took 368, 317 and 431 ms, against 5 ms for the third. Jackson's mapper, the HTTP codec
and Micrometer's histogram were being loaded on the connection's thread. A background thread now sends 600 requests
through an in-memory channel at start. The first count then took 133, 40 and 84 ms, at a higher machine load. The rest
was not profiled; the coordinator's own classes are the likely cause.

## Found by the tests

The pipe that feeds an import blocked on a read of zero bytes, which `InputStream.readNBytes` issues once it has all that
it asked for. An import that had been sent a short chunk would have waited for the next one.
