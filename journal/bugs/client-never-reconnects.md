# The Java client never reconnected after an outage behind a TCP forwarder

**Found by** an independent tester (a model), area `clients`.

**How it showed.** A node was down behind a forwarder that accepts a connection and closes it. After the node's restart, every count of one client timed out for good, and a streamed import blocked.

**Cause.** The pool looked its handlers up in the pipeline after connecting. If the channel had closed before the caller added that listener, the pipeline was empty.
Netty only logged the `NullPointerException`, so the attempt never ended and kept one of the node's four handshake slots.

**Fix.** The pool keeps references to the handshake and the connection. No other product code looks a handler up.

**Test.** `ConnectionPoolTest.failsEachTlsConnectionThatItsPeerClosesAtOnce`. It is a race: without the fix, 4 of 3,200 attempts met it on a busy machine.
