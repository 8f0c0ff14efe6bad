# A plain refusal hid a partial write

**Found by** an independent tester (a model), area `histories`. Another found the clients' cases in `connectors`.

**How it showed.** A duplicate got a bare 409, and applied in a range that the later request had not touched. Python raised `TypeError` for the 60,001st ID after it had deleted 50,000 users.

**Cause.** Ranges compare sequences by themselves, and the error ignored acknowledged parts. The clients checked IDs only as they sent or queued them.

**Fix.** That 409 lists the stale ranges. Python checks a sized input before its first request, and reports a later exception of an iterator as an incomplete write. `Producer.send` checks all IDs first.

**Costs.** Python converts a list of over 50,000 IDs twice, and `Producer.send` checks each ID twice.

**Tests.** `StaleSequenceErrorTest`, `ProducerTest.refusedUpdateQueuesNoUser`, `test_invalid_id_after_the_first_batch_hides_no_write`.
