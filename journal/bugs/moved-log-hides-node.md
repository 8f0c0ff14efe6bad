# `deploy/node stop` left a node running after its log was moved

**Found by** an independent tester (a model), area `operator`.

**How it showed.** After `mv node.log old/`, `stop` exited with 0, and the node still took writes.

**Cause.** [An earlier fix](stale-pid-file.md) recognized the node by the path of its standard output. Its journal entry had recorded this as a cost, and missed that `stop` then reports success.

**Fix.** The node inherits a descriptor of its run directory, which no rotation changes. The log's path still identifies a node that the release's script has started.
I rejected comparing the process's start time with that of `node.pid`, since a step of the clock would hide the node again.

**Test.** `DeployScriptsTest.stopEndsANodeWhoseLogWasMoved`.
