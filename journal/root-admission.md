# Admitting counts at the roots

## Problem

On [1,000 nodes](thousand-nodes.md), 3,000 counts in flight cut the goodput from 630 to 260 per second, and each count was evaluated about five times. Every entry node had an allowance of 64, and saw one count per second.

On [12 machines](twelve-machines.md), counts saturated at 1,365 per second with a quarter of the cores idle. I suspected the limit on rounds in flight, the choice of evaluators, or the cost of a round.

## Method

The simulator, with a temporary patch for the number of cores, the speeds and random pauses. Figures are from windows of 2 s, beside 100 updates per second.

| Name | Cluster |
|---|---|
| Compact | 12 nodes of 8 cores, 402 ranges, 93 µs per count and range, speeds within a factor of 3. A node pauses for a mean of 15 ms every 300 ms. In seed 2 the root is the slowest machine |
| Wide | 100 nodes, ten on each host of 3 cores, 175 ranges, 70 µs per count and range, the hosts' speeds within a factor of 3. A node pauses for a mean of 60 ms every 500 ms |

I fitted the cost per byte of the first so that it reproduced the machines: 1,224 to 1,379 counts/s on 57 cores with seed 2. So it shows a possible cause, and proves none.

## Causes

| Cause | How I knew |
|---|---|
| The windows of overloaded entry nodes add up to 150 ms of completions plus 8 per node. On 12 nodes that fixes the latency at about 220 ms, whatever it consists of. With a busy root, nearly all of it was batches and event loops | Compact answered 1,720 counts/s until its queues counted as overloaded, and 1,379 afterwards. Counts then waited 11 ms for a worker |
| Nothing bounded the counts of many entry nodes | Wide answered 36 to 973 counts/s, at 2 to 18 evaluations per answer. Thousands timed out |
| A request was sent again after 400 ms. In an overload that is most of them, and a copy that crosses the reply is executed again | Wide sent 620 to 1,460 copies per second |

The first two suspects were wrong: with seed 3, the old code kept 85 to 89 of the 96 cores busy. A round over 402 ranges takes about 4 ms of a real event loop, with a flat profile.

## Decision

Each root puts the counts through `ClientQueues`, as an entry node does. The allowances of the roots add up to 384, and to 128 for a client that overloads the cluster. A refused job is not sent to a substitute.
Hedges got no new rule: they are bounded by the counts in flight. Each row below adds one change to those above it, with one seed.

| Change | Without | With |
|---|---|---|
| Admission at the roots, with the next row; wide at 3,000 counts/s | 144 to 413 answered per second, with timeouts; 62 updates/s at worst | 859 to 1,036, no timeout; 95 updates/s at worst |
| A target of 250 ms behind roots; compact, seed 2, together with the rows above and below | 1,379 per second on 56 cores | 1,827 on 71 |
| A retransmission waits for twice the usual latency too; wide | 620 to 1,460 copies per second | 180 to 410. The goodput did not clearly change |
| Pauses between rounds grow up to threefold while the event loop is busy; compact, seed 2 | p50 127 and p99 217 ms at 1,000 counts/s | 105 and 183 |
| A full batch keeps the shortest pause; compact, seed 2 | 1,896 and 1,931 per second | 2,056 and 2,024 |
| An entry node batches each client separately, since a root responds to a request as a whole; `OVERLOADING_CLIENT` on 36 nodes, together with the old contended target | The other client's p50 185 and p99 520 ms; 133 and 389 without any admission at the roots | 104 and 334 |
| A request says that its client was just refused, so a new root or a substitute is overloaded at once; wide | p99 1,259 and 1,126 ms; 141 timeouts in a cold start | 816 and 770; 6 |
| An overloaded queue refuses all its excess that has waited 0.6 s, not only that above a further window; `RootAdmissionTest` | Counts from the onset took 2.4 s | Under 2 s |

A refusal is no sample of the typical latency, which would make hedges start sooner. That was not measured.

| All changes, by seed | Before | After |
|---|---|---|
| Compact, counts/s in seconds 6 to 8 of an overload | 1,958; 1,224; 2,497 | 2,386; 1,933; 2,517 |
| Compact, p50 / p99 at 1,000 counts/s | 57 / 110; 128 / 223; 44 / 109 | 84 / 130; 109 / 183; 58 / 112 |
| Wide, counts/s in seconds 6 to 8 at 3,000 offered; seeds 2 and 3 | 671; 36 | 1,249; 1,001 |
| Their p99, ms | 5,005; 5,299 | 783; 1,019 |
| Evaluations per answer | 2.2; 18 | 1.1; 1.1 |

**The longer pauses are a trade-off.** They help a saturated root, and add 14 to 27 ms to the median of one whose loop is only busy. A simulated loop always preempts the workers; a real one needs `RLIMIT_NICE` for that.
[docs/scale.md](../docs/scale.md) has the results on machines.

## Not adopted

| Attempt | Result |
|---|---|
| 150 instead of 100 ms for a heavy client beside others | The same goodput, and a higher latency for the others |
| A silent replica is hedged after half instead of a quarter of the typical latency | No clear change on wide |
| A root's batch is at most a quarter of its window | No change on wide or on 12 nodes. With 4 ms per count and range, and fewer ranges than cores, it gains a sixth. A batch then occupies one core for a second, and at most half of the cores work either way |
| A root with a busy loop resigns | Not built. The next one runs cold code, so it would resign too |
| Several aggregators in one cell | Not built. It adds a hop, and each count waits for the slowest of their loops |

## A zone's loss

On wide at 300 counts/s, every failed count that I traced had entered in the zone before it was cut off. The machines failed 4%. The simulator does not reproduce that, and has no clients.

## The cost of a refusal

At 5.6 times the capacity, three nodes kept [76% of their goodput](count-costs.md#an-overload). About a third of a refusal's time went to the parser, two hops through the event loop, and the stack trace of a `CompletionException`.
Now the loop publishes that a client's queue is full, until a count ends or for 20 ms, and the HTTP threads refuse its counts themselves. I had expected 3% more goodput.

Three nodes with 16.8 million users shared 4 vCPUs, and the load generator had 4 others. A temporary patch switched the variant every 3 s, 20 times each, at 10,000 counts/s. No answer was checked.

| Quartiles | On the event loop | **On the HTTP threads** |
|---|---|---|
| Answered per second | 1,208; 1,560; 1,902 | 1,513; 1,802; 2,134 |
| Cores of the HTTP threads and event loops | 1.30; 1.39; 1.49 | 1.04; 1.14; 1.23 |
| Cores of the workers | 1.61; 1.90; 2.18 | 2.02; 2.23; 2.40 |

**The goal of 80% is not shown.** In a separate run, 2,400 offered counts/s gave 1,994 and 2,192 answers, and the three overloads of 10,000 around them 1,842, 1,680 and 1,000. Other work shared the processor, and
in the last of these the load generator needed a third more CPU time too.
