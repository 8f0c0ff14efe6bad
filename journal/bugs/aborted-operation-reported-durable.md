# An aborted drop or save was reported as partly durable

Found by an independent tester (a model), area `histories`.

At the limit of producer IDs in some ranges, a drop got 413 with those ranges as `failed_ranges`, and "the request is durable outside failed_ranges". It had been aborted everywhere.

**Cause.** `TagFailure` reworded the error of a step only for 503 and 504, and passed every other one on.

**Fix.** Every error that has `failed_ranges` now lists all IDs, and says that the attempt changed no tag. The code and the remedy in its text stay. It costs nothing.

**Test.** `TagFailureTest`.
