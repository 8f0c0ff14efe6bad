# A failed write reported unsent IDs as durable

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** `add_users` and `delete-users` with 340,000 IDs failed for one range, and said that the rest was durable. Most of the rest was never sent.

**Cause.** They send several requests, stop at the first failure, and passed on its error, which describes one request. So did `Producer`, and `import` with several inputs.

**Fix.** Such a failure lists all IDs as `unknown`, says how many are confirmed, and is never `overloaded`, which means that nothing was applied.
The error of an only request, and the refusal of a first one, stay as they are. Sending the remaining requests to collect exact intervals would take a write timeout for each.

**Cost.** The caller repeats the whole call.

**Tests.** `test_failure_covers_the_unsent_ids`, `DeleteUsersArgumentsTest.failureCoversTheUnsentIds`.
