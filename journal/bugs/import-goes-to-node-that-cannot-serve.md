# Imports went to a node that was starting or frozen

**Found by** two independent testers (models), areas `daily-use` and clients.

## How it showed

A third of the Java client's streamed imports failed while one of three nodes warmed up. With one node frozen, a third of the imports of both clients waited for it for minutes.

## Cause

Imports and admin commands cannot be hedged, and a stream cannot be sent twice. The clients still chose their node in turn or at random.

## Fix

Each attempt follows a hedged `/healthz`, and goes to the node that answers. A stream asks `/readyz`; commands do not, since `recover` is for nodes that are not ready. If the check fails everywhere, the request goes to the first choice.
A stream below 1 MiB is sent like an array, with all its retries, and a node that rejects a larger one is avoided. Now 0 of 59 and 0 of 24 imports fail or wait.

## Cost

One round trip per import or command if the client knows several nodes. A larger stream still fails after 429, or on a node that is ready but cut off from its peers.

## Tests

`ImportFailoverTest` and Python's `test_sends_no_command_to_a_silent_node`.
