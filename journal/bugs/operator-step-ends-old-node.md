Superseded by [forced-recovery.md](../forced-recovery.md).

# The operator's step ended a running node of the earlier release

Found by an independent tester (a model), area `recovery-fixes2`, on real processes.

**How it showed.** In a rolling upgrade all nodes lost power, and one its disk. After `--accept-data-loss`, the node of 69a9d54 exited with `UnknownVariantException`. Nothing was lost.

**Cause.** After that step a survey needs only a majority of replies. The old node ignores surveys, so it counted as missing, and then received the entry `Reconcile`.

**Fix.** A member that has sent a Raft message in the last 3 s does not count as missing. The range waits, and its error says to upgrade or stop that node.

**Cost.** A member that can send but not receive delays the step until it is stopped. An old node that is down during the step must still be upgraded before it starts, as the changelog says.

**Test.** `MixedReleaseRecoveryScenarioTest`. Its first form passed without the fix: it rebooted the old node, but 69a9d54 does not notice a reboot, so the test must only restart it.
