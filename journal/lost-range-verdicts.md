# Requests share the verdict on a lost range

## Problem

Each request found out for itself that a range had no majority: a count in 0.4 s (2.5 s if a voter responded without attesting), and an update in two probe rounds.
It held a position in an admission window meanwhile. So [healthy updates got 429](bugs/lost-range-starves-healthy-updates.md), and [counts blamed the client](bugs/lost-range-is-reported-as-overload.md).

## Options

| Option | Result |
|---|---|
| Let an update leave the window once only lost ranges remain | Not built. Behind a relay, the entry node does not know that |
| Fail a count before admission, on the verdict alone | Not built. An entry node with delegates has no verdict of its own, a query needs the partial result for its tag check, and a delegate must send its stall notice first. A count right after a healed cut would fail too |
| Give the excess of an overloaded window its last error | Not built. It hides a real overload, and keeps the latency |
| Fail at the place of the wait, as soon as shared evidence allows | Chosen. Admission is unchanged, since a request that ends quickly frees its position |

**Updates** already shared one search per range, with a round every 64 ms. A part now fails on its latest rounds instead of waiting for two more. The rest of the request counts as a sample for the window, which otherwise never grew.

**Counts** share `LostVoters`. A round that has waited in full records the voters, and the node pings those that are down every 50 ms, until 10 s after the last failure. A later round still sends its own requests, and waits 50 ms for them.
A voter that declines counts only if it declines again in that round. 50 ms is a third of the window's target latency, so the window grows with the load.

## How long a verdict can be wrong

A count fails wrongly only if no returned voter answers within its 50 ms, nor has answered a ping. An update fails wrongly for up to one probe round and a round trip after the return. Both may wait for the transport to reconnect, which is tried every 320 ms.
After a pause of the node itself, both verdicts are void.

## Cost

Requests in the last 0.4 s of an outage used to succeed late, and now fail. A healthy round reads one more field in a repair pass, and a healthy update runs no new code. The first 1.5 s of a silent outage are as before.

Five healthy nodes on four shared cores took 400 counts/s and 400 updates/s over eight ranges, in three alternating runs. The noise of the host exceeds any difference.

| Median / p99, ms | 0.4.0 | After |
|---|---|---|
| Counts | 9.8 / 32, 5.4 / 20, 12.6 / 39 | 10.6 / 30, 11.3 / 32, 9.7 / 32 |
| Updates | 23 / 55, 15 / 35, 29 / 65 | 25 / 52, 25 / 50, 24 / 58 |
