# Connections without a token ended a node

Found by an independent tester (a model), area `limits`.

About 1,100 connections that each sent 3,200 header fields of five bytes, and then stalled, filled a heap of 512 MiB.

**Cause.** The limit of 16 KiB counted bytes on the wire, but a field takes about 150 bytes of heap. The comment on the connection limit assumed 12 KiB per connection.

**Fix.** `HeaderMemory` charges each decoded field. The first 8 KiB of a connection are free, and the rest comes from a 32nd of the heap; then the request gets 429.
A limit on the number of fields, my first idea, would not have bounded the sum: one socket read holds over a hundred pipelined requests.
The budget is separate from that of bodies, so that a sender without a token cannot lock out updates.
What remains uncharged is up to 48 KiB per connection, which is 384 MiB at 8,192. So the number of connections now follows the heap.

**Cost.** A heap below 1 GiB takes fewer connections: 2,048 at 256 MiB.

**Test.** `HttpServerTest.chargesHeaderFieldsBeyondAnOrdinaryRequest`. `HttpLimitsTest` checks the limit on connections on a real node.
