# The metadata of existing streams bypassed the budget

**Found by** an independent tester (a model), area `access`.

**How it showed.** 20,000 streams on 16 ranges were sought again with 512 bytes of metadata each. The node ran out of heap, also after a restart.

**Cause.** The leader admitted every change that created no stream, and compared only the usage before a request.

**Fix.** It estimates the growth of each request, including texts of two bytes per character, and reserves it until the entry is applied. Every range holds every stream, so each gets an equal share of the budget, and all ranges
of a node decide alike. Existing streams may grow to 130%, since a consumer's metadata varies in length. Large tables stop splits from 120%, like producers. Names and metadata are interned across ranges, and the directory that 0.4.0 left opened with the same heap.

**Costs.** A request that would pass the limit gets 413; before, it was the last one to succeed. Sequential advances on one node of a busy machine, in three alternating runs: a median of 2.3 to 3.6 ms with one
user against 1.6 to 3.0 ms for 0.4.0, and 5.8 to 6.5 ms with 5,000 users against 6.1 to 6.4 ms. That includes the other changes to streams, and the noise hides any difference.

**Rejected.** Adding the growth times the number of ranges to the measured usage: later ranges would count the earlier ones twice, and refuse a request that fits.

**Tests.** `StreamPositionsTest.metadataOfExistingStreamsCountsAgainstTheBudget`. `fullBudgetRefusesOnlyNewStreams` filled the budget with one request beyond it; it now expects that refusal, and fills it in steps.
