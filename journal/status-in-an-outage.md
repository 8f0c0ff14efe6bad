# Status in an outage

## Problem

With two of three nodes killed, `/v1/nodes` listed all three as `up` for good, and `/v1/ranges` gave sizes of 0. Only the
controller publishes node states, and it needs the majority that was lost. Only a range's leader reports its load.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Answer 503 without a controller | Hides which nodes are missing, and breaks node discovery while other ranges still serve |
| Always ask every node | A node that needs over 0.7 s, as for a first TLS connection, would read `down` in a healthy cluster |
| Ask every node only while the controller is unreachable | Reuses the survey of `/v1/ranges`, with no new message |

Clients discover nodes through the same endpoint. In a large cluster without a controller, their requests would make every
node connect to every other, and an export would wait 0.7 s for a paused node. They therefore send `allow_stale=true`.

The load of a range without a leader is `null`. Keeping 0 beside a new flag would have left every existing sum wrong.
`NodeListingTest` covers each choice of the surviving node, the former controller included.
