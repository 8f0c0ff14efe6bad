# A Kafka consumer without TLS settings reports an exhausted heap

What this leaves open is superseded by [memory pools](../memory-pools.md).

**Found by** an independent tester (a model), area `last client fixes`.

**How it showed.** On a TLS listener, a consumer with 256 MiB of heap and no `security.protocol` printed only `Terminating due to java.lang.OutOfMemoryError`, and exited with status 3.

**Cause.** Kafka's client reads the TLS alert as the size of a response, and allocates 352 MB. Earlier builds had the same error, but printed Kafka's stack trace and "cannot describe the topics".
Since [commands exit at that error](command-hangs-after-heap-exhaustion.md), the JVM ends first.

**Not fixed.** Two fixes were considered, and neither was built. Without `-XX:+ExitOnOutOfMemoryError`, a consumer can hang, which is worse. A probe of each listener before the start would be a second
implementation of Kafka's handshake. `docs/kafka.md` names the cause. Nothing is read or written before the exit.

**Test.** `KafkaIngestTest.doesNotExhaustTheHeapOnATlsListener`, expected to fail.
