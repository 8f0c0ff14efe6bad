# Hedging and retries in the clients

## Problem

The node that a client talks to can be the paused one. Counts that start during a 2 s pause must keep a p99 under 100 ms,
and hedges must not feed an overload.

## Design

These options were compared by reasoning, not built.

| Option | Verdict |
|---|---|
| A fixed hedge delay | Doubles the load exactly when the cluster is slow |
| An adaptive delay and a budget of 10% | A pause makes every request late at once, so nine in ten would wait for it to end |
| The same, plus suspicion (chosen) | One hedge that beats a silent node marks it. Its other requests are then sent again without budget, which adds no load because that node does no work. Under overload every node still answers, so none is silent |
| Clear the suspicion on any response | A node behind a slow network answers late, and would be used again at once. A probe must answer in time instead |
| Cancel the losing attempt | HTTP/1.1 can cancel only by closing the connection, so the next request would pay for a handshake |

An import carries no producer ID. If a paused node held one and a retry succeeded elsewhere, the first copy could apply
after later writes and undo them. The client library therefore repeats it only when nothing was applied. At first I
treated save, drop and delete the same way, assuming that only updates take a producer ID. A review showed that the server
accepts one for them too, so they now fail over like updates.

Two details came from reading the error contract. `rejected` describes one attempt, so after an earlier attempt with an
unknown outcome the client reports `unknown`. And a final 429, which says that nothing was applied, must not hide an
earlier partial write.

The Python client checks the process ID before it reuses a producer ID or a connection. After a fork, two processes would
otherwise send the same sequence, and the ranges would discard one update as a duplicate while both got 200.

## Measurement

Three local nodes, a Java client that is given only the first node's URL, and 1,000 counts/s in an open loop with every
answer compared. That node gets SIGSTOP for 2 s. The machine had a load average above 50 from other work.

| Run | p99 before | Counts that start during the pause: p50 | p99 | Maximum | Errors | Hedges in 8,000 counts |
|---|---|---|---|---|---|---|
| 1 | 5.7 ms | 2.0 ms | 35.2 ms | 50.6 ms | 0 | 47 |
| 2 | 10.6 ms | 7.0 ms | 31.4 ms | 48.9 ms | 0 | 50 |
| 3 | 7.4 ms | 1.6 ms | 16.9 ms | 32.5 ms | 0 | 57 |
