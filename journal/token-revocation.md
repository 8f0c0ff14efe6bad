# Revoking a token

## Problem

A token change was an unconditional write of one metadata key. The node that took the call judged it by its own copy of the
metadata, and reported success once the controller had committed it.

| Fault | Cause |
|---|---|
| Revoking a new token through another node got 404 in 15 of 20 trials | That node's copy was up to a report period old |
| A cut-off minority served a token 40 s after a "successful" revocation | Nobody asked which nodes had it |
| A node that had been down served a read with it | It trusted its disk until its first report was answered |

Reading the code showed more of the kind. Two creations of one name both got 200, and one token never worked. A creation that was
resent to a new controller could undo a revocation. A node with an empty disk accepted a revoked `bootstrap`. A token was checked
only at the head of a request, so a client could hold a deletion open by withholding its last byte.

## Design

| Part | Rule |
|---|---|
| `updateMetadata`, which replaces `putMetadata` | One log entry brings the node's copy up to date; a second is a compare-and-set. A failed comparison writes too, so a deposed controller cannot answer |
| Tombstones | A revoked token keeps its entry, so a repetition gets 200 and a mistyped name 404. The newest 500 stay |
| `MetadataExchange` | Asks every member to store the metadata, and returns those that have not within 3 s |
| The transport's greeting | The newest 256 revocations precede all other messages on each connection |
| `MetadataFreshness` | After a start or a pause of 1 s, requests wait for the controller's reply, or else for every reachable member's |
| `AccessControl` | Checks again before the handler, before the result of a read, and at each block of a stream |

The greeting protects reads completely: a read needs replies from a majority, and its token is checked after them. It cannot
protect a write, which applies before any reply. That is why a node also asks after a start or a pause. A write that a cut-off
node admits before it hears from anybody still applies, and that node is in `pending_node_ids`.

## Rejected

| Option | Why not |
|---|---|
| A lease: refuse all tokens without recent contact with the controller | A range with a majority must keep serving |
| Only a metadata version in the handshake, and a fetch on seeing a higher one | If the link breaks in between, the node must refuse every token, or accept one that it has reason to doubt |
| A version in every message | It costs bytes on the hot path, and a connection is ordered anyway |
| An LRU set of gossiped revocations | Nodes could evict and relearn entries forever. The newest 256 of a total order converge |
| 503 instead of a wait after a start or a pause | The wait is normally one round trip, and plain HTTP clients do not retry |
| No tombstones, and 200 for any unknown name | A mistyped name would look revoked |

## Tests

On the released code, `SecurityTest` fails on the export that outlives its token, and `TokenCommandsTest` on the 404 and on the exit
status. The first test of the 404 passed there: of three nodes, each has a replica of the system range, and learns a change at once.
It takes a fourth node.

`TokenChanges` adds concurrent creations and revocations to every seed. The first 400 seeds passed, with 2,804 creations, 4,478
complete revocations and 740 incomplete ones.

| Planted bug | Failing seed |
|---|---|
| `no-metadata-comparison` | 8 |
| `revocation-not-stored` | 120 |
| `no-revocation-greeting` | 155 |

A request now hashes its token three times instead of once. That cost was not measured.
