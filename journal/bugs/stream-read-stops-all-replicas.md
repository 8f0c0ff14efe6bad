# A read of streams stopped all replicas, and a consumer's start its entry node

**Found by** an independent tester (a model), area `access`. Another found the second case in `connectors`.

**How it showed.** One request with 480 overlapping reads of 5,000 streams ended three nodes with `OutOfMemoryError`, again at every start. With 400 ranges and 512 partitions, an ordinary start of a consumer ended an entry node with 128 MiB.

**Cause.** Each replica built the reply while it applied the entry, with one copy of a stream per matching prefix. The entry node decoded the replies of all ranges at once.

**Fix.** From feature version 2 on, a read is a query (`Computation.ReadStreams`) under the memory lease of large results. It comes in pages by name: each range gets an equal share of a 64th of the heap, and the page ends at the first
stream that some range has omitted. The Java client follows `next_stream`. In the log, a reply has each stream once, so it is no larger than the table. `SegmentJoiner` joins one range at a time.
The replies to advances are charged to the write budget, and refused beforehand above an eighth of the heap; the consumer then halves its request. The directories that 0.4.0 left unable to start opened with the same heap.

**Costs.** A read takes a probe and one round per page. Below feature version 2 it still goes through the log, and the entry node holds all encoded replies.

**Rejected.** Refusing overlapping prefixes: existing logs hold them. Pages by user ID: one range alone can hold 50 MB. Cutting the response without `from_stream`: an old client would take the missing streams for absent ones.

**Tests.** `StreamsApiTest.readsManyStreamsInPages`, `StreamPositionsTest.overlappingReadsInTheLogReturnEachStreamOnce`. `StreamRun` reads through the new path.
