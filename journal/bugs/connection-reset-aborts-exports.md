# One reset of a connection aborted running exports

Found by an independent tester (a model), area `cluster-fixes2`, on real processes. 69a9d54 completes these exports.

**How it showed.** Beside small updates, one closed connection between two nodes truncated two to four of six exports. The clients could detect it.

**Cause.** A node refuses the blocks that were queued on a broken connection, so that the reader does not wait until its deadline. The reader took each refusal for a lost pin and pinned again.
After any update that is another version, on which a half-read range cannot continue. The fix for a full queue had removed only one source of such refusals.

**Fix.** A reader that needs its version asks the same pin six more times, for 0.5 s, before it pins again.

**Cost.** If the node is really gone, such a range fails over 0.5 s later.

**Test.** `QueryResultsTest.exportKeepsItsVersionAfterALostBlock`, which fails without the fix.
