The cause still holds; the fix is superseded by the pending state of [replica-identity.md](../replica-identity.md).

# Growth from two voters to three lost acknowledged writes with one lost disk

Found by an independent reviewer (a model), area `review`, and reproduced on real processes.

## How it showed

n1 and n2 hold a range, and n3 joins. n1 and n3 commit the promotion of n3 and 100 more users, while n2 has crashed without the
promotion in its log. n1 loses its disk. n2 and the empty n1 start first. Counts then return 100 of 200 users with status 200, also after n3
has returned. Every range passes through this state at the founding of a cluster.

## Cause

A unanimous election admits one voter that has lost its state ([lost-state.md](../lost-state.md)). That is safe only if every quorum that
can have decided anything contains **two** of the electing voters, so that one of them remembers. Raft's changes of one voter
at a time guarantee an overlap of one. n2 knew only {n1, n2}, and the quorum {n1, n3} has just n1 in common with it.

## Fix

While a replica does not know that the configuration after one with two voters is committed, each of its quorums must include
both old voters (`RaftNode.isRequiredVoter`). That is joint consensus for this one change. It applies to votes, commits,
the confirmation of a recovery, and the leader's check of its quorum.

## Why each change is safe

Let a candidate's latest configuration have the voters V, and let the next one have V'. Quorums of V contain two members of V if there are two.
It remains to check the quorums that decide under V' until that change is committed. From then on, these quorums hold the entry. So two members of V have it, at
least one remembers it, and that one refuses every candidate without it. A member that has deleted its replica does not vote at all. This also covers all later changes.

| Change | Smallest overlap of a quorum with V | Remark |
|---|---|---|
| Founding | | One voter writes the first configuration to its own disk. Only `init` does that, never an empty disk. Then 1 to 2 and 2 to 3 follow |
| 1 to 2 | 1, which is all of V | A sole voter with a certain loss never wins |
| 2 to 3 | was 1, is 2 | This fix |
| 3 to 4 | 2 | Three of four, of which one is new |
| 4 to 3 | 2 | V' is part of V |
| 3 to 2 | 2 | Both of V'. The removed voter may never learn of it, but needs both of them for unanimity |
| 2 to 1 | 1 | **Unsafe, so no command asks for it.** Drains and repairs never went below two. A move of a range's only replica did, and is now refused |
| A learner is added or removed, or a split | 2, or all of V | The voters stay |

## Options that failed on paper

- **Hold back only the commit of the promotion.** This was the reviewer's patch, and it passed the reproduction. It has three holes. An uncommitted entry *before* the
  promotion still commits on n1 and n3. The leader's own fsync is not awaited. And n3 can win a term with the vote of n1 alone; after n1 has
  forgotten that, n2 commits in a lower or the same term, and the log of n3 later outranks those entries. `VoterChangeTest` has a case for each.
- **Let learners take part in a unanimous election.** A learner with a longer log refuses and cannot campaign, which is a deadlock. A new learner
  also counts as a certain loss, so one lost disk during any transfer would need `--accept-data-loss`.
- **Admit no lost disk with two voters.** A cluster of two nodes could never replace a disk.
- **Require both voters for 2 to 1 too.** The removed voter may delete its replica before the other has stored the commit index, which would stop the range for good.

## Cost

A range needs both old voters for one more round trip, until a survivor with the newest log has learned of the commit. If one of them fails
just then, the range waits for it, as it did with two voters. It may return with an empty disk. No format or message changes, and nothing else is slower.

## Tests

`VoterChangeTest`; four of its six cases fail without the fix. `ControllerTest.refusesToMoveTheOnlyReplica`. The planted bug `third-voter-replaces-second`.
