# An export timed out on a slow link

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** At 32 Mbit/s, both clients failed after 60 s to export a range that one stream delivers in 25 s.

**Cause.** A part was hedged after 1 s although it was arriving, so three copies shared the link, and its timeout ignored progress.

**Fix.** A part is hedged and timed out only by the time since its last bytes. If several copies arrive, all but the furthest are aborted, as are the losers at the end.

**Cost.** A node that sends slowly but steadily is no longer overtaken by a hedge.

**Tests.** `ExportTest.continuesPastItsTimeoutWhileBytesArrive`, `test_export_continues_past_its_timeout_while_bytes_arrive`.
