# A drop failed with an error that gave no outcome

The simulator found it, soon after an accepted loss of data, and reported a wrong count.

**Cause.** A drop reads its tags while it stages. That read failed with `tag_incomplete`, the drop was aborted, and the client got the read's error unchanged: without `failed_ranges`, and with the advice
to repeat the query. For a write, every ID outside `failed_ranges` is durable, so the checker took the drop as applied. The count itself was right.

**Fix.** That error now lists all IDs as rejected, like [the others](aborted-operation-reported-durable.md). It costs nothing.

**Test.** `TagFailureTest.operationWhoseReadMetAnIncompleteTagIsRejectedInAllRanges`.
