# Bounding a node's peers

This left the fallbacks of counts unbounded; [the next run on 1,000 nodes](thousand-nodes.md) found them.

## Problem

In the [collapse](reproducing-the-collapse.md) of 1,000 nodes, the median node had over 1,000 connections. Beside the write path, the control plane opened them, and always when the cluster was already late:

| Mechanism | Trigger | Peers |
|---|---|---|
| Token check | A start or a pause of 1 s, and 250 ms without the controller's reply | All members, every 500 ms. 53% of the message CPU at 1,000 nodes |
| Route refresh | A search for a leader | A random node every 100 ms, which sent all routes between the lowest and the highest stale one |
| Pull without a controller | Two unanswered reports | A new random node whenever the last was late, which sent its whole directory |
| Survey | A listing without a controller, or `safe-to-stop` | All members |
| Controller's replies | Every change of a route, and every new controller | Each node got each change from the controller, and after an election the whole directory |

## Design

Up to 50 nodes, a node may still contact all others. Above that, `ClusterRoles` derives two roles from the member list:

- **Sources.** Three nodes per cell, in different zones, take the directory from the controller. The others ask it only for the metadata, whose freshness only it can confirm, and pull the
  rest from one source. Their cursors belong to that source, so a new controller sends the whole directory to 93 of 1,000 nodes. A source that is only late keeps its role for 5 s, since the next one costs a whole directory.
- **Hubs.** Six nodes ask all members on behalf of others, and concurrent requests share one round.

A node without a source pulls from a fixed sample of six peers, with a cursor for each, and replaces at most one silent peer in 2 s. A refresh pulls changes from the same peers, and asks one member of one stale route,
which answers only if it knows a newer generation. The system range ticks up to four times slower in a large cluster, so a controller whose loop is a second late keeps its role.

## The token check

A node that was down or paused must refuse a revoked token "if it reaches a node that knows". Only one node may know, so no sample keeps that promise.

| Option | Why not |
|---|---|
| Ask the system range's replicas and a few peers | All of them can have missed the revocation too |
| Ask in waves until enough have answered | The same, and a late cluster makes every wave run |
| A hub, and all members if the hub is silent | An overload silences the hubs first, so the broadcast returns when it hurts most |
| The system range's followers as hubs | They have the connections already, but their load would cost the controller its quorum |
| **Hubs, and 503 if neither they nor the controller answer** | Chosen |

So the promise holds through the hub's links instead of the node's own, and the check fails closed. The cost is availability: a restarted node that reaches neither the controller nor any of six nodes in three zones
is no entry node for requests with tokens. Its replicas serve as before.

## One RPC layer

`RpcCaller` replaced the request IDs, resends and timeouts of `AdminClient`, both surveyors, `MetadataExchange` and `TaskClient`. Those five shrank from 941 to 880 lines while they gained the hubs, and the layer has 283. So **the code did not shrink**;
the matching of replies was a smaller part of them than a review had estimated. A generic envelope would have saved the request ID in each message, but the codec has no open union type.
The count's and the write's frames keep their own matching, and so does `orthant recover`, whose attempt ID is also its fence.

## Results

`testkit/simulate overload --messages`, seed 1, a sudden start at 100 counts/s and 100 updates/s.

| 200 nodes, 15 s | Counts/s in the last 5 s | Median connections | `DirectoryReply`, share of message CPU | Metadata requests and replies | New connections by them |
|---|---|---|---|---|---|
| Before | 0 | 295 | 18% | 12% | 7,061 |
| This change alone | 0 | 297 | Below 2% | Below 2% | Not among the ten costliest types |
| With the admission of updates | 98 | 28 | Below 1% | Below 1% | |

**By itself it removes 30% of the message work and does not end the collapse:** the probes for leaders took the freed time and the same connections. It is needed at 1,000 nodes, where the broadcast alone would connect all pairs.

| 1,000 nodes, with the admission of updates: seconds | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Counts/s; none failed | 75 | 121 | 101 | 107 | 108 | 102 |
| Count p99, ms | 1,958 | 2,907 | 443 | 459 | 326 | 319 |
| Updates/s; the rest got 429 | 28 | 29 | 49 | 87 | 100 | 109 |
| Median connections | 14 | 16 | 25 | 45 | 47 | 47 |

Release 0.3.0 served nothing from the fifth second on, with 1,068 connections. In an earlier run the controller changed once, and directory replies then took 11% of the message CPU, probably because a new controller issues every member's record again.

## Wrong guesses, and what remains

- I first let any node that is pulled from act as a source, in case two member lists disagree on the roles. Without a controller that made half of all nodes sources. It is not needed: nodes that pull from each other end with the same list.
- The steps of a save already go through relays. Its check of the source tags, a drop's listing, and every breakdown and export are rounds of their own, which the entry node runs itself: it contacted 45 of 60 nodes.
  So does a change of a token. Each such request adds one connection to the median node, for two minutes.
- The controller and the hubs have a connection to every node. Reports through the sources would bound the controller's, but make a late source look like a dead cell.
- A route now takes up to two report periods to spread, 4 s at 1,000 nodes. A stale one costs only a retry.
