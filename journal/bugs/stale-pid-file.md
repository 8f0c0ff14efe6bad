# `deploy/node` took another Orthant process for its node

**Found by** an independent tester (a model), area `operator`, by reading.

**How it showed.** If the ID in a stale `node.pid` belongs to another Orthant process, `stop` ends that process, and `start` reports "already running".

**Cause.** The script checked only the main class of the process.

**Fix.** The process's standard output must be the run directory's `node.log`, or a rotated one. Storing the start time would not recognize a node that the previous script has started.

**Cost.** A node whose open log was moved to another directory is no longer recognized; `start` then reports that its port is in use. [A later fix](moved-log-hides-node.md) removed that cost.

**Test.** `DeployScriptsTest.stopSparesAnotherNodeWithTheIdOfAStalePidFile`.
