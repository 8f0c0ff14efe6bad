# `deploy/cluster start` succeeded although counts failed

**Found by:** An independent tester (a model), by reading the code. A developer reproduced it on a node with an interrupted restore.

**Symptom.** `start` printed the nodes and exited with 0, while every count got 503.

**Cause.** The loop that waits for a count left with `break` on any error but three known texts. The exit status was then that of `orthant nodes`.

**Fix.** Only a successful count ends the loop with success. `range_unavailable` and `overloaded` are retried too. Other errors, and an interrupted restore, exit with 1 at once and print the cause.

**Test.** `DeployScriptsTest.startSucceedsOnlyAfterASuccessfulCount`.
