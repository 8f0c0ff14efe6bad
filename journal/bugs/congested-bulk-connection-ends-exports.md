# Concurrent exports over a slow link were aborted

**Found by** an independent tester (a model), area `operator`. It was a regression of [the refusal of undeliverable replies](bulk-reply-lost-on-one-way-refusal.md).

**How it showed.** Of 120 exports through a node with a link of 30 Mbit/s, 66 to 96 ended with "the version ... is no longer available".

**Cause.** Each retransmission of a request queued another copy of its block, until the bulk connection's queue was full. A full queue caused a refusal, which an export takes for a lost version.

**Fix.** While an established bulk connection is congested, `RpcServer` ignores the retransmission of a call whose reply it has queued, and sends no refusal for a reply that does not fit.
Repeating the block on the same pin would have hidden the abort and kept the copies.

**Cost.** A reply that its receiver has dropped is repeated only once the queue is empty. Replies in the kernel's buffer can still be copied.

**Test.** `RpcClientTest.congestedBulkConnectionCausesNeitherARefusalNorCopiesOfTheReply`.
