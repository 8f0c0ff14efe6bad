# On a slow link, a large entry deposed every leader, and offers starved a rebuild

Found by an independent reviewer and an independent tester (models), areas `review` and `durability`, on real processes with links of 100 Mbit/s.

## How it showed

One update of 24 MB caused 20 elections and never committed. A range of 20 MB with a producer table of 7 MB was not rebuilt in 90 s.

## Cause

Heartbeats waited behind the entry in one connection, for longer than the election timeout; the next leader lacked the entry, and the retry repeated it.
A snapshot offer carries the whole image, and was repeated five times a second on the connection of the chunks.

## Fix

`HeartbeatBypass` estimates a peer's backlog as if the link had 20 Mbit/s. Above 200 ms, heartbeats and their responses are repeated on the interactive lane,
at most 25 frames a second. The copy follows index 0. A plain copy would overtake the entry, be rejected, and make the leader send the entry again. It is an ordinary Raft message,
so followers of commit 69a9d54 understand it.

`OfferPacer` sends a node one image above 64 KiB at a time, at the same assumed rate unless the node begins to fetch, and none of a range that it is fetching.

A chunk request used to refresh the pins that had the same timestamp as its file's. A newer offer broke that link, so the delta files of a long transfer
could vanish. The sender now remembers which files it offered to whom. This came from reading; `SnapshotPinTest` shows it.

| Other option | Why not |
|---|---|
| Count part of a frame as contact | It does not say that the sender still leads that range, and a burst of complete frames delays heartbeats as much |
| Refuse entries above a few MiB | Updates are atomic per range, so they cannot be cut, and the limit of 64 MiB is released |
| A small offer, and a request for the image | Old receivers would need the full offer anyway |

## Cost and what remains

The update commits in 5 s without an election, and the rebuild takes 4 s. Other writes between the same nodes still wait behind the entry, for up to 3.2 s in that run.
A peer that is sent over 2.5 MB/s gets the extra frames on any link.

## Tests

`SlowLinkTest`; both cases fail without the fix.
