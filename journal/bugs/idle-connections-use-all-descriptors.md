# Idle connections used up the file descriptors, and the node exited

Found by an independent tester (a model), area `stress`.

With `ulimit -n 4096`, 4,500 idle connections ended the node at its next log file.

**Cause.** The limit of connections followed only the heap.

**Fix.** Clients get at most half of the process's limit. The rest is for the log, the segment files and the peers.

**Test.** `HttpServerTest.closesConnectionsBeyondItsShareOfFileDescriptors` covers the limit; the tester's script covers its derivation from the process.
