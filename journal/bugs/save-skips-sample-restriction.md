# A save skipped the restriction of samples

Found by an independent tester (a model), area `limits`.

A token with `write` but not `export` got the count of a narrow sample by saving it.

**Cause.** Only the query endpoints called `SampleRestriction`. The save is the only other endpoint that takes an expression.

**Fix.** The save calls it too. A program that saves fractional samples now needs the role `export`.

**Test.** `SecurityTest.countRoleCannotSingleOutUsersWithSamples`.
