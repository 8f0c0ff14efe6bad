Superseded by [kafka-offsets.md](../kafka-offsets.md).

# Cursors failed after an accepted loss

Found by an independent tester (a model), area `recovery-fixes2`, on real processes. It was a regression of the wall-clock floor of terms.

**How it showed.** After `--accept-data-loss`, `/v1/cursor` returned 503 through every node, also after restarts. A Kafka consumer keeps its positions there.

**Cause.** The leader derived its producer's sequence from `term << 40`. The floor raises a term to about 2^45, so the shift overflowed, and each proposal was stale. The floor's author had corrected two shifts by 32 bits, and missed this one.

**Fix.** From term 2^22 on, the sequence is 2^62 plus the shifted applied index. A leader has applied all earlier entries, so it exceeds every stored sequence. The server has no other shift of a term.

**Test.** `CursorServiceTest.sequencesAscendAcrossLeadersAlsoAfterAnAcceptedLoss`.
