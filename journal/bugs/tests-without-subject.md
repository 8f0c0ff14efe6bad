# Tests that passed without their subject

Found by an independent tester (a model), area `review`, and in the journal's own lists. Each test below was seen to fail with its subject removed.

| Subject | Weakness | Now |
|---|---|---|
| A truncated export in Python | A timeout of 0.1 s raised the expected exception too | 30 s, and the error must name the end marker |
| The quarantine of a damaged segment | A compaction that replaced the file counted as well | `SegmentDamageTest` damages the replacement too, until a quarantined file exists |
| Back-pressure in `HttpServerTest` | A thread that stalled for 200 ms looked the same | Two more tests use an embedded channel, without threads or time |
| The relay budget | It filled a node that was not the relay | Corrected, which exposed [a bug](follower-does-not-relay.md) |
| The deadline of a repeated `init` | Only three seeds showed it | `MembershipTest.repeatedInitWaitsForASilentSeedUntilItsOwnDeadline` |
| The trimming of glibc's heap | No test | `ServerJvmOptionsTest.jvmOfANodeTrimsTheNativeHeap` reads the JVM's log. It does not measure memory |
| One vote per term | `RaftNodeTest` and `VoterChangeTest` passed with `vote-twice` | `VoteTest` |
| `testkit/plant-bugs` | Any failed seed was a catch | The seed must pass without the patch |

The other planted bugs that random runs miss already had [tests](../../docs/testing.md#planted-bugs), but nothing recorded which. Three patches that had been discarded for surviving are back.

## Tests that were suspected of depending on real time

The three tests of the client passed 12 of 12 runs, and the warm-up 2 of 2, in a JVM that SIGSTOP paused for 50 to 450 ms after every 30 to 190 ms.

| Test | Finding |
|---|---|
| `EndpointPoolTest.probesStayASmallShare...` | Unchanged. Tokens bound the probes, and no free one is granted while a node is healthy. The sleep only has to be long enough |
| `OrthantClientTest.failsOverToADiscoveredNode...` | Unchanged. A count tries to hedge until its timeout of 20 s, so a late discovery only delays it |
| `OrthantClientTest.limitsHedgesWhenEveryNodeIsSlow` | A late discovery could add an eleventh hedge from its own budget, so discovery is off. A failover is still conceivable if one node's check starts 40 ms after the other's |
| `WarmUpTest` | Unchanged. The warm-up repeats a failed operation and a failed bind, so 222 is no matter of luck. Its timeouts remain |

## The time of the test suite

Of 24 minutes, `testkit` takes 19. Its classes run in series, and most of them wait for real processes. `LoadScenarioTest` took 2 minutes for six deterministic simulations, which now run concurrently: 46 s on four busy cores, in a heap of 3 GiB.

Concurrent classes or modules would save far more, but are not safe yet. `Ports.findFreeBlock` and several tests release a port before a node binds it, and a killed node's ports are free until it restarts.
Each test JVM would need its own interval of ports first.
