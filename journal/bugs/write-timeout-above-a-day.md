# A write timeout above one day made every save and drop fail

Found by an independent tester (a model), area `client-fixes`, in the fix that gives a save the whole write timeout.

Both clients sent the remaining time as `timeout_ms`, which nodes limit to a day. They now send at most that, and retry for the rest. It costs nothing.

**Tests.** `CallOutcomeTest.sendsNoTimeoutAboveTheLimitOfTheNodes`, and its namesake in Python.
