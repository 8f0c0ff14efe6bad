# A consumer dropped records after its group lost the right to add users

**Found by** an independent tester (a model), area `connectors`.

**How it showed.** 0 of 100 records applied, without a dead letter or a log line. With a prefix token, a record that named a suppressed user stopped the consumer.

**Cause.** The consumer read the right once, and the ranges skipped unknown users while their offsets advanced. Its lookup listed suppressed users as unknown.

**Fix.** From feature version 2 on, such a batch has the flag `requiresKnownUsers`. A range that finds a user who is neither known nor suppressed applies nothing and keeps its offset, and the request gets 403 with `failed_ranges`. The check replaces the pass
that omitted those users. The consumer then reloads its offsets and looks users up, with `omit_suppressed`. It reads its rights again before it sets a record aside, so it also notices that the right is back.

**Costs.** The first refused batch has applied in the other ranges. A writer can tell suppressed users from unknown ones.

**Rejected.** Only the refusal, without the lookup: every invalid record of several ranges would apply in part.

**Tests.** `KafkaRightsTest.runningConsumerFollowsTheRightToAddUsers` and `recordSkipsASuppressedUserWithoutAnError`.
