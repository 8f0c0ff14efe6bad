# Checking saves, replaces and drops

## Problem

100,000 simulator seeds and every run of the promise check passed, yet two concurrent saves left a mixed tag for good. Both
checks gave each tag one sequential writer and judged each chunk alone. So they never sent such a pair, and would have accepted
its result.

## The simulator's model

A fourth set of four tags is shared. Three clients save, replace and drop them, and a fourth updates them and deletes their users.

| Option | Outcome |
|---|---|
| A linearizability search over the history | Not built. A count may show an unacknowledged write and a later one omit it, which is not linearizable |
| Rounds that end with a read of the exact state | Not built. An abandoned operation outlives its round |
| One set of chunk states per serial order | Not built. Two saves that only read one source may stage in opposite orders in two ranges, with an update between them; no single order allows that |
| One set of chunk states per combination of tag versions | Chosen |

A tag's version is its last operation with the versions of that operation's sources. Orders that differ only in commuting
operations thus merge, and a replace ends all earlier ambiguity of its tag. Above 400 possible states, the clients send only replaces.
A read must match one combination of versions of the tags that it names. If only their union matches, the failure is `MIXED_TAG`.

Reads do not narrow the model, so two reads that each match another serial order would pass. Saves never read `ALL`, since
that includes the other producers' users. Operations on a prefix and the parts of an export plan are left to scenario tests.

## Findings

Before the staged commit, **194 of seeds 1 to 400 fail `MIXED_TAG`, the first at seed 3**. Another 148 stopped at a false
alarm: a node with a heap of 64 KiB admits one write at a time, and the phase without faults did not retry `overloaded`.

The first version of the staged commit mixed no tag in 600 seeds, but 86 of them failed:

| Seeds | Effect | Cause | Fix |
|---|---|---|---|
| 5 | `ALL` is too small for good | A new user in a replace's input was removed from the tag concurrently, and never became known | The new users are staged apart from the members |
| 78 | An operation fails without any fault | Nodes whose own requests filled the write budget refused to relay for each other until the timeout. A node could also refuse its own renewal or decision | Relays have their own budget, and the later steps of an operation are always admitted |
| 3 | `DEADLINE` | A false alarm: the timeout of a replace applies to each step | The client allows three timeouts |

Writing the model found one more before any seed ran. In the first design, an add during a replace was ordered after it, and a
later removal before it. Masks now order both after it.

With those fixes, 9,999 of seeds 1 to 10,000 passed, with 97,088 acknowledged operations on shared tags and 284,759 checked
queries of them. Seed 2374 failed `LIVENESS` for another reason. An erased log left a node as the learner of a range with one voter, and
without that version's segment file. It took itself for the range's only replica, and was never rebuilt. That rule now requires the
replica itself to be the voter, and the seed passes.

| Planted bug | First failing seed | Caught by |
|---|---|---|
| `tag-versions-not-compared` | 2 | `MIXED_TAG` |
| `tag-target-not-locked` | 9 | `MIXED_TAG` |
| `tag-source-not-locked` | 11 | `MIXED_TAG` |
| `tag-staged-copy-not-read` | 2 | `AVAILABILITY` |
| `tag-aborted-operation-switches` | 3 | `ANSWER` |
| `tag-staged-copy-not-updated` | 4 | `ANSWER` |
| `tag-commit-not-deduplicated` | 8 | `ANSWER` |
| `tag-removal-not-masked` | 343 | `ANSWER` |
| `tag-no-recovery` | 124 | `LIVENESS` |
| `tag-late-stage-accepted` | 332 | `LIVENESS` |

One more patch is not kept: an export that continues on a newer version of its tag survived 600 seeds. That needs a lost pin
and an operation within one export.

## The isolation check

It had skipped every range with a learner, because a promotion raises the quorum before it commits. That also excused a range that
serves without a majority, which no promotion explains: one of three voters and the learner are two of four. It now excuses only
a failure, and only if a running replica has logged a promotion whose voters lack a running majority.

## Real processes

The promise check gives one register four writers. A version is obsolete once a write is acknowledged that began after its
own acknowledgement, or that its producer sent later. A restored backup is judged as a read that ran during the backup.

On commit 9f7d320, a run with 80 s of load reports 619 violations: mixed tags, 273 uses of revoked tokens and 189 revocations with 404.
That run hardly interrupted a restore. One took 1 s, and the count that should notice its start waited for its end. It also
raised a false alarm for a count of 0 on a node that the start had yet to reach. With links delayed by 30 ms and a probe
timeout of 200 ms, three restores gave partial counts in one, and one that could not be finished.

`testkit/faults bench --tag-operations` reported 408 violations before the staged commit, in one run of the profile `small` on three nodes with a pause
and a kill.
