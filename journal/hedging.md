# Hedging and failure detection for reads

**Problem.** Every count waits for every node, so one paused node stalls all of them. A hedge repeats that node's
evaluations on followers. But a burst or an overload also makes nodes late, and then a hedge only adds load.

## Design

- **Late is relative.** A node is probed when its reply is 1.5 times later than the median of the same round. A burst
  delays all nodes alike and causes no probe. A healthy idle cluster sends none.
- **The probe tells why.** The event loop answers it, so a paused, cut or slow-networked node is late with it and becomes
  *suspected*; new rounds avoid it. A node with slow workers answers in time, and is hedged at three times the median
  plus 20 ms. If it loses that race it is avoided for 100 ms, doubling up to 6.4 s.
- **Silence is measured in observed time**, which advances by at most 4 ms per timer tick. Otherwise a coordinator that
  wakes from its own pause would suspect everyone.
- **Tokens** limit hedges of nodes that still respond to 5% of the evaluating requests, and to 0.5% in overload
  (see [evaluator-choice.md](evaluator-choice.md)).
- Under rule F only the follower with the highest commit index can answer while the leader is paused. The coordinator
  remembers which one that was.

## What went wrong

Measured on 27 VMs of 2 cores, 54 million users in 206 ranges, 70,000 updates/s, one coordinator, runs of 8 to 10 s, one
run per figure, answers not checked. The VMs are noisy, and the JIT compiler needs about 100 s on them: one configuration
had a p99 of 306 ms at 45 s and 126 ms at 110 s. Only large differences mean anything.

1. **A round with one evaluator has no median.** The simulated test with slow workers behind an aggregator ended in
   `overloaded`. Such a round now compares with the moving average of earlier medians.
2. **Short stalls looked like failures.** At 1,000 counts/s the coordinator suspected 16 nodes per second. Each suspicion
   hedged every frame in flight to that node, and lasted for two more probes. 85% of the rounds needed a second pass, a
   quarter of all ranges were asked for again, and the second pass waited in the same queues as the first. Three changes
   went in together: a suspected node is hedged only when the request is also twice as old as usual; one late probe
   between timely ones ends the suspicion at once; a retry goes to the front of the workers' queue.

   | 1,000 counts/s | Rounds with a second pass | Round, ms | p50 / p90 / p99, ms |
   |---|---|---|---|
   | before, warm | 85% | 134 | 204 / 341 / 455 |
   | after (also with faster storage code) | 27% | 29 | 48 / 82 / 126 |
   | after, hedging off | 3% | 36 | 63 / 288 / 453 |

   The last row refuted the guess that hedging does only harm when nothing has failed: with 27 JVMs, one is often
   collecting garbage or descheduled.
3. **A real pause was hedged late.** The likely cause: false suspicions keep the token bucket empty, and a hedge without
   a token waited for 60 ms of silence. That wait is now twice the usual round, between 20 and 60 ms. In the same
   commit the evaluator balancer stopped moving work to suspected nodes, whose last report looks idle.

   | 500 counts/s; p50 / p99, ms | No fault | A replica node paused 2 x 2 s | The coordinator paused 2 x 2 s |
   |---|---|---|---|
   | before | 33 / 73 | 48 / 169 | 42 / 128 |
   | after | 25 / 64 | 24 / 50 | 26 / 109 |

   The percentiles cover the whole 10 s, of which the pauses are 4 s. No count failed. The coordinator's pause still
   shows: a single request has no peers, so its probe starts only after 25 ms or 1.5 times the usual latency, and the
   substitute starts with cold code and no load estimates.

`CountsUnderFaultsTest` requires a maximum below 100 ms of simulated time for a pause, a kill, a cut, a slow network and
slow workers, on a replica and on a delegate, while it checks each count against the acknowledged writes.
