# Ctrl-C on a pipeline committed a partial replace

**Found by** an independent tester (a model), area `clients`, on real processes.

**How it showed.** `PROGRAM | orthant import - --tag buyers --replace` got SIGINT or SIGTERM as a process group. In about one attempt of four, the tag shrank from 1,000,000 users to the 210,000 that had arrived.

**Cause.** The signal also ended the writer, so the pipe reported a normal end of input. The JVM handles signals on other threads, and the upload sent its last chunk before the halt.
An add could likewise load a cut last line as an ID, and `delete-users --file` delete it.

**Fix.** `PipeInputStream` reports the end of a pipe only after 250 ms in which the JVM has not begun to shut down, and throws otherwise, which resets the upload. The command line reads standard input and every
file that is not regular through it, also for deletions, and the Java client does so for `System.in`. The Python client refuses pipes. The wait is 25 sleeps, so a pause of the whole process does not use it up.

**Rejected.** A check without a wait loses the same race. The check on every stream would delay each file of a replace, and fail the complete imports that an application finishes during a graceful shutdown.
Refusing a last line without a line end refuses valid input, and misses a writer that flushes whole lines.

**What no reader can do.** A writer that fails alone, or is signalled long before the reader, leaves the same bytes and the same end as one with a shorter list. Only its exit status differs, which the shell gets.
So the docs advise `PROGRAM > FILE && orthant import FILE`. Compression helps only if the writer itself compresses: `gzip` in the middle of a pipeline ends its output properly.

**Cost.** 250 ms per pipe.

**Test.** `ImportArrivalTest.pipeThatEndsDuringTheShutdownChangesNothing` reads the pipe in a shutdown hook, so it needs no race.
