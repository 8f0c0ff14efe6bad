# Interrupted calls kept sending

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** After Ctrl-C, a Python replace uploaded the other 90% of its file, and overwrote the correct replace that followed. In Java, calls kept retrying
after an interrupt, `cancel` or `orTimeout`.

**Cause.** Python's attempts run on threads that nothing stopped. Java returned derived futures, whose cancellation does not reach their source.

**Fix.** A call that ends with an exception aborts its attempts. They reset the connection, because an orderly close still delivers the megabytes in
the socket's buffer, which can complete the request. Three traps:
- `SSLSocket.shutdown` removes the TLS layer first, so the sending thread could write clear text. Python shuts down the underlying socket.
- Netty's TLS handler flushes before it closes, so Java closes below that handler.
- A cancelled `whenComplete` stage skips its action, which would leak a producer ID or an import's permit. Callers get a copy of that stage.

**Cost.** A cancelled request loses its connection. What a node has already received may still apply.

**Tests.** `test_interrupted_import_stops_uploading`, `CallOutcomeTest.stopsRetryingAfterACancellationOrAnInterrupt` and `cancelledImportStopsUploading`.
The last one first counted the received bytes, and failed now and then: on loopback, one write loop can send 32 MB before the event loop runs the abort.
