# Count latency during faults and range changes

**Problem.** At 500 counts/s on `local`, commit 64a5638 had a p99 of 158 ms during a network cut, 145 ms during splits and 96 ms
during a restart. The goals are 100 ms, and 75 ms for splits and moves, at 1,000 counts/s.

**Method.** `testkit/faults bench`, with each node's CPU by thread and its read counters sampled every second. At debug level
`Round` logs each round above 50 ms with the start and end of its requests, which tells a late evaluator from a late event loop.
The evaluator, the write path and the collector changed in the same hours, so no change below has a latency gain of its own.
Where a counter shows its effect, that is given.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A split merged the range's heap delta twice, on the event loops of all three replicas at once | The code; a split is a small entry, and small entries apply on the loop | Both halves share the deltas as they share the files. The right half's first checkpoint reads them on a worker |
| With one replica dead, a briefly late replica ranked as low as the dead one, which was then asked again on every pass | During a kill at 700 counts/s, up to 8,500 range retries per second for 180 hedges | Three health levels. A stopped node is the last choice, and is skipped while a late one may still answer. At 1,000 counts/s the next run had at most 170 retries per second |
| A restarted node evaluated at once | Its last load report had expired, which counted as idle; and a coordinator kept its choice of that follower through the outage | A node with an expired report is polled before it gets work. A silent follower loses its ranges. A new process reports a load that falls from 1 to 0 in 15 s |
| The first late probe behind a slow network ended the suspicion, as after a collection | The code; `RpcClientTest` | A late answer counts only if no later probe is outstanding |
| The client returned to a cut-off node every second, because that node passes `/readyz` | The code; `OrthantClientTest` | The recovery probe repeats the latest count that was answered in time |
| A call without a hedge token waited another whole hedge delay | The code | It checks again after a quarter of its age |

## Not built

- **Reading the unsplit version while a split applies on a worker.** Rule L would need attestations at the applied index, with an
  exception for replays. Making the split cheap needs no change to the protocol.
- **A cut-off node that refuses at once, or fails `/readyz`.** It cannot tell its own isolation from the loss of its peers, and
  must then keep serving the ranges that have a majority. A count as the probe covers a cut, a slow network and cold code alike.
- **One failure detector.** The controller's tracker judges periodic reports over seconds. The write path suspects a node after an
  unanswered proposal, which is normal for a leader without a quorum; in the read detector that verdict would fail queries. They
  share only the ping.

## Wrong guesses

- That hedges and follower evaluations waste CPU in the steady state. At 1,000 counts/s, a typical second has 5 to 30 hedges for
  9,000 frames, and followers do about 350 of 70,000 range evaluations.
- That the first cut was slow because of detection. The first 0.2 s reached 111 ms, but the worst counts (154 ms) started during
  the election 0.8 s later. All event loops were late then: a second of held-back writes arrived while the JIT compilers used
  3.8 cores, against 0.5 before, presumably for code that had never seen an election. Later faults in the same run cost half.
- That `chrt -i` isolates a measurement from builds on the same machine. With scheduler autogroups it ranks threads only inside one
  session. A run beside builds had a p50 of 126 ms at 500 counts/s with 12 cores in use, and was discarded.

## An earlier run of the faults on `local`

Commit 5e0e1b87, on another machine than that of [the current table](../docs/performance.md#faults-and-other-work). No request failed.

| Scenario | Count p99 of the worst 10 s | Update p99 |
|---|---|---|
| No event, just after the first load | 98 | 137 |
| A node paused; cut off | 53; 92 | 1,080; 1,171 |
| A node runs for 10 ms of 100; for 70 ms of 700 | 38; 61 | 215; 713 |
| A slow disk; a full disk | 39; 51 | 58; 65 |
| A node killed, and restarted within 28 s\* | 144 | 371 |
| A rolling restart of three nodes, which takes 99 s\* | 193 | 115 |
| A zone lost, and repaired within 134 s\* | 75 | 1,201 |

\* The load of that run ended before the event: after 25, 72 and 120 s. So the zone's return is not measured.
