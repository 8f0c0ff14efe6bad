# A refused duplicate restarted until it took over

An independent tester (a model), area `cluster-fixes`, suspected it from reading the code. A test confirmed that the copy starts once the original has stopped.

**How it showed.** A copy, a replaced machine, or a new node with a used ID exits with 70, and systemd restarts it every 2 s. At the real node's next restart nothing answers for it, so the duplicate
counts as a move, and the real node exits when it returns.

**Cause.** The refusal was not stored.

**Fix.** The refused process writes its node ID to `duplicate-node` in its data directory. A start with that ID fails with status 2, which the systemd unit does not restart, until the operator deletes the file.
A start with another ID, as after a typing error, ignores it.

A separate exit status alone was rejected: containers restart on any status, and so does a reboot.

**Cost.** A replacement that was refused because the old process still ran needs that one step.

**Test.** `NodeIdentityTest.copyOfARunningNodeExits`.
