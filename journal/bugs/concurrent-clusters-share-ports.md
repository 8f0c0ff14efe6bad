# Clusters that start at once in one process can get the same ports

A run of `.ci/run` found it.

**How it showed.** `RequestLimitsTest` starts four clusters at once. One node exited with "node ID n2 is in use by the running node": one cluster had the ports from 26588, and another those from 26592.
The first guess, a regression of the day's changes to duplicate nodes, was wrong.

**Cause.** `Ports.findFreeBlock` drew a random block and released it. The nodes bind it a second later, so another call could draw an overlapping one. That is about one run in 200 for four clusters of three nodes.

**Fix.** A process hands out successive blocks from a random start. Separate processes can still collide, and the cluster then fails to start with an error.

**A regression.** The first fix kept the limit of 100 attempts, which now covered only 2,600 adjacent ports. An independent tester (a model), area `last fixes`, occupied 8,000 ports, and `orthant demo` failed in 3 of 6 runs.
The search now covers all 12,000 ports.

**Tests.** Each test of `PortsTest` failed before its fix.
