# Stopping a node

## Problem

On SIGTERM a node closed its sockets like a crashed one, so the writes to the ranges that it led waited for an election.

## Design

A stopping node does what a node with a stalled disk already did: on every tick it transfers each leadership to an in-sync voter, and it
does not campaign, so the controller cannot give one back. It serves until it leads nothing, for at most 500 ms, which is what stopping
a whole cluster costs. Asking the controller for a drain was rejected without a trial: it moves a few leaderships at a time, and may be down.

It then closes its HTTP listener, answers with `Connection: close`, and waits up to 2 s for the requests in progress. Before, a caller without retries saw
those as resets. The figures below predate that.

## Result

Three nodes on a shared machine, six ranges. One client counts and one updates all ranges through n3, with pauses of 10 ms; n1 gets SIGTERM.

| Slowest request, in three alternating runs | Before (6d808bd) | After |
|---|---|---|
| Update | 894, 212 and 305 ms | 30, 16 and 19 ms |
| Count | 14, 17 and 14 ms | 14, 5 and 15 ms |

Evaluations are not handed over: in this test, retries already hid the stop from counts. Stalls of counts for up to 2.8 s were seen
earlier in whole rolling restarts. The stop alone did not reproduce them; [warm-start.md](warm-start.md) has the causes.
