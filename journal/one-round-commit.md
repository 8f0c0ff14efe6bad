# Committing a write in one round

## Problem

A read needs no leader because a write is acknowledged only when a majority *knows* that it is committed. At first that
meant an fsynced commit index: eight Raft messages per entry, and two fsyncs on each replica. With updates alone, `local`
sent 27,000 frames and made 3,700 fsyncs per second, for 100 requests. On 200 small machines each of the four hops also
waited for [pacing](pacing.md).

## Options

| Option | Messages | Fsyncs per replica | Verdict |
|---|---|---|---|
| Two rounds with an fsynced commit index | 8 | 2 | The first design |
| The second round to one follower only | 6 | 2, 2 and 1 | Not built: the other follower lags, so it fails rule F as an evaluator |
| A volatile commit index, with a floor after a restart | 8 | 1 | Part of the result |
| Also let the follower infer the commit | 4 | 1 | Chosen |
| Also defer the response of one follower | about 3 | 1 | Not built: a write would wait for one given follower, not the faster of two |

## The protocol

1. The leader withholds an entry until it has fsynced it. Its `Append` then carries `conditionalCommitIndex`, the end of
   its fsynced log.
2. A follower that has fsynced the entry commits it, and reports that in its only response.
3. The leader commits, and with that two replicas know of the commit, so it acknowledges.
4. The commit index goes to disk with the next entry, or by itself after 250 ms.

The two fsyncs in series are as many as before. The leader sends at once, and the second round returns, if the waiting
entries exceed 256 KiB or its fsync is not done by the next tick. So an import and a slow leader's disk behave as before.

## Why it is safe

**The inference is the leader's own decision, taken earlier.** Raft commits an index once a majority of the latest
configuration has stored it in the leader's term. It does not matter who notices. Most readings of
this shortcut are unsafe, and all of those let the follower judge the situation. Here the leader judges it, and sets the
field only if:

| Condition | Otherwise |
|---|---|
| It has fsynced the entry | After its power loss one copy is left, and the other two elect a leader without it |
| The quorum is two, and the recipient is a voter | A learner, or one of four voters, is no majority with the leader |
| Its latest configuration is committed | It may be replaced by one with another quorum |
| It has committed an entry of its own term | An entry of an older term is not committed by counting copies |
| The recipient is not known to be recovering | That replica counts toward no quorum |

The follower adds what only it knows: its own fsync of the entry and of the term, and that it is not recovering, since it
may then have forgotten a vote for a later leader. It forgets the field when its term changes. A configuration entry that the
leader appends afterwards lies behind the inferred index, so a later leader either has that entry, and all before it, or
is elected by a configuration whose majorities meet the inferring pair.

**Rule F needs a promise, not a stored number.** It relies on one fact: once a write is acknowledged, a majority never again
attests an index below it. A running replica keeps that promise because its commit index only rises. A restarted one attests
the end of the log that it found, which holds the entry: a replica promises only what it has fsynced, and no leader
truncates a committed entry. That floor existed already, for a damaged last batch. Its price is unchanged: a floor above
every commit index makes reads wait for a leader, if a second replica is out at that moment.

**Configurations still need the stored commit index.** A right half must not be durable before its parent's commit of the
split, and a move relies on a restarted voter applying the previous change. While the stored commit index is below the latest
configuration entry, a replica writes it at once and promises no more than it.

**Evidence of a rollback** is the log position in each frame. The leader's `Append` and the follower's response are both sent
after the fsync that they vouch for, so each has told the other a position that covers the entry before the acknowledgement.
One thing is weaker: an acknowledged entry is now often in a node's last batch, whose damage only peers can detect.

## A follower that evaluates

The change had a cost that no test showed. The slower follower now learns of a commit only when its own fsync ends, some
milliseconds after the other two. If it evaluates in that time it fails rule F, and the count needs a second pass. Waiting for
its fsync would put the disk's stalls into counts. Telling every slower follower of the commit would add a fifth message to
nearly every entry. So a follower that has evaluated in the last second says so in its responses, and only it is told. The
rate of retries was not measured either way.

## Heartbeats

Idle, 200 simulated nodes send 27,000 Raft frames per second. A member that was sent entries and has accepted some since the
last heartbeat now gets none. Acceptance alone is not enough: behind a slow network responses arrive for 400 ms after the last
append, and the follower would hear nothing for almost an election timeout.

## Checks

3,000 simulator seeds passed before the change was merged. The planted bugs were caught at these seeds: `no-restart-floor` 5,
`accept-before-fsync` 9, `ack-at-commit` 99, `infer-before-own-fsync` 159, `infer-before-leader-fsync` 963. A follower that
promises a commit index beyond its fsynced log survived 1,500 seeds, so `RaftNodeTest` pins that rule instead, as it does for
learners, four voters and recovering followers. The design's randomized model found no violation in 500,000 schedules with
`SHORTCUT_STABLE_ONLY` and `RESTART_FLOOR`; its shortcut is close to this one, but not the same code.

## Result

See [update-cost.md](update-cost.md).
