# A command could hang after an OutOfMemoryError

**Found by** an independent tester (a model), area `clients`.

**How it showed.** With 128 MiB of heap, 3 of 5 Parquet imports stayed idle for over 140 s, some without output. Others exited with status 2, as if the input were invalid.

**Cause.** The error ended Netty's event loops. Only they enforce the timeout of a connection attempt, and `HttpTransport.upload` and `download` waited for it without their own.
Any other thread can end in the same way, such as a Parquet decoder or a thread of Kafka's client.

**Fix.** `bin/orthant` runs every command with `-XX:+ExitOnOutOfMemoryError`, as nodes already did, and sends the JVM's message to standard error. A handler of uncaught
exceptions would not suffice, since Netty and `CompletableFuture` catch the error. For programs that use the Java client, and for direct memory, which that option
does not cover, `ConnectionPool.awaitConnection` fails after the timeout, as a connect failure.

**Tests.** `LargeParquetTest.exitsAtOnceIfTheHeapIsExhausted`, whose command printed a stack trace before, and
`ConnectionPoolTest.transfersFailWithinTheirTimeoutIfTheEventLoopsRunNoTask`, which timed out.

**Cost.** The exit has status 3 and runs no cleanup, like a kill: an export leaves its temporary file, and `bench local` its nodes. Thread dumps of commands go to standard error.
The Java client does not restart event loops that have ended.
