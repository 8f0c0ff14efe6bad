# Simulating clones, empty disks and recoveries

## Problem

[Replica identities](replica-identity.md) and [`orthant recover`](forced-recovery.md) were checked by models of one group and of the planner. Those have no splits, snapshots,
anchors, witnesses or crashes inside a step. The simulator has all of these, but its faults were far weaker than what the design claims to tolerate:

- A node had one machine, so no predecessor or clone ever ran beside it. Two known losses needed exactly that, and only scripted tests showed them.
- One node at a time lost state, and a copy came from the last few seconds.
- No model checked the clients while two disks were lost, although the range must then refuse, and never answer wrongly.

## Second machines

A machine can now share its node ID and address with another. A `Router` decides for each message which of them receives it. No probe finds the other, so `DuplicateGuard`
never helps, and the runs show that safety does not depend on it. Cut links stay keyed by node ID, which left every scenario test unchanged.

## The budget of a round

A round starts with all voters settled, and ends with one random machine per node. Three voters get any reboots, up to two new stores and one copy. Working out when that budget is
free again showed three limits that a run must respect, of which the guarantees now state the first two:

| Case | Why it is beyond the design |
|---|---|
| A copy from a time when the range had one voter | That voter elects itself. So the runs take no snapshot of a single node |
| With two voters, an old disk and a later empty one | The old disk is the named, settled voter of its own configuration. A demotion after an orderly stop opens this case in a cluster of three, so a round with several losses had no orderly stop, until [that was fixed](bugs/demotion-opens-two-voter-loss.md) |
| A clone that is kept as a predecessor | It is an undetected rollback that waits, and a later round would add a second |

## When the operator may act

A run that calls `recover` whenever a range is stuck hides every liveness bug. Two tests must both allow the call:

- **The history of the round.** Two nodes have lost state, or one has and another has rebooted, or the number of voters was changing. This finds a store ID that is replaced without need.
- **The state.** `ElectionRules` restates the election rules on the logs and identities. Some range has no possible winner, and every other has a leader. This finds an election that the rules allow and the code does not hold.

## What a lossy recovery must keep

| Option | Outcome |
|---|---|
| A tag that only grows, as before | Its users appear in every count of `ALL`, so the model could not run beside it |
| Let the model accept every state since the one that a participant had | Unsound. A source applies its whole log, and a deposed leader can have write k + 1 without write k |
| **One of the model's producers writes a counter** | Chosen. Each write sets 16 bits in each chunk, so any later write gives a higher value, and the model checks it like any other |

So the model now checks every answer up to the command itself. The value that each participant has applied bounds the result from below, and so does the last acknowledged value where the plan calls a range complete.
After the check all users are deleted, and a new model takes over. Saves, replaces and drops that a lossy recovery interrupts are only checked to leave their tags readable; `DataLossScenarioTest` checks their outcome.

## Aiming at configuration entries

The first schedule drew partitions at random, at random times or when any configuration was logged. It found five of the eight simplifications below within 130 seeds, and the other three not within 130.
Multiplying the choices that one of those needs gave about one round in 20,000. Three changes brought that down:

- The schedule remembers which machine logged the entry. Two times in three it leaves that leader only the extra machines, and the next loss hits a voter of that range.
- It waits for one kind of entry: any, one with other identities, or the one that settles them.
- A reboot is a step of the schedule too, also just after the leader has fsynced an entry that nobody else has.

A planner that chooses its source by the applied index survived 200 seeds. The write that it loses must be on one participant only, which must have rebooted within 250 ms of the commit.
Half of the exclusions now follow an acknowledgement at once.

## Planted bugs

Each seed is the first that fails with its patch at commit fbc1e4b7, and passes without it. Seeds change with every change of a message or of the schedule.

| Patch | The simplification | Seed | Check |
|---|---|---|---|
| `identity-reboot-keeps-vote` | A rebooted disk keeps its vote | 10 | `DIVERGENCE` |
| `identity-replaced-in-one-entry` | One entry replaces the identity | 17 | `DIVERGENCE` |
| `identity-new-store-votes` | A new store votes unanimously | 10 | `ELECTION` |
| `identity-third-voter-enters-at-once` | A third voter enters in one entry | 369 | `LIVENESS`; `DIVERGENCE` in seed 57 of an earlier schedule |
| `identity-third-voter-leaves-at-once` | It leaves in one entry | 81 | `ANSWER` |
| `identity-pending-new-store-votes` | A pending voter's new store votes unanimously | 120 | `ELECTION` |
| `identity-pending-old-store-votes` | Its old store does | 95 | `DIVERGENCE` |
| `identity-only-named-candidates` | Only named identities win with a majority | 30 | `LIVENESS` |
| `recovery-prefers-parent` | A parent outranks its right half | 15 | `LIVENESS` |
| `recovery-ignores-uncommitted-entries` | The applied index chooses the source | 425 | `ANSWER` |
| `recovery-overstates-completeness` | One remaining voter makes a range complete | 11 | `RECOVERY` |
| `recovery-skips-freeze` | Nodes go on after their reports | 22 | `TOKEN` |
| `recovery-commits-before-prepare` | Only the coordinator stores the plan | 9 | `LIVENESS` |
| `recovery-keeps-excluded-nodes` | No node is told that it is superseded | 6 | `LIVENESS` |
| `recovery-forgets-previous-ids` | A second recovery drops the first one's old ID | 105 | `LIVENESS` |

Eight older patches were rewritten for the new code, and are found by seed 81. So are `identity-unnamed-acknowledges` and `identity-inherits-progress`.
`identity-clone-shares-vote` survived 300 seeds, and `VoteTest` covers it.

`recovery-aborts-committed-operations` survived 200 seeds, since only a lossy recovery shows it; a scenario test fails with it.
A patch that lets nodes of different cluster IDs exchange messages survived too, and is not kept: an excluded node is told at its first message, and exits.

## Scripted rounds

A [later check](promise-check.md#reuse-values-reports-and-erasures) gave each planted bug 10 to 30 seeds, missed seven, and ran none for five. No patch was stale. Most needed a schedule that hundreds of seeds
draw once, so every change of a message decided anew whether a short run would notice them.

| Option | Outcome |
|---|---|
| Check each configuration entry and election against restated rules | Not built. It would notice each patch at once, but says nothing about a flaw in the rules themselves |
| Draw the step, the cloned voter and the sides of a fork at random | Not built. By counting its choices, one such round in 256 fits the promotion of a third voter |
| **Script the order of the model's counterexamples, and leave the rest random** | Chosen. The usual checks judge the outcome. The seed's remainder selects the script, so each occurs once in 29 seeds |

A scripted round takes the place of a random one, if the seed has any. In 3,000 seeds, the forks met 609 of the 653 entries that they waited for.

| Planted bug | Why it was missed | What finds it | First seed |
|---|---|---|---|
| `identity-reboot-keeps-vote`, `identity-new-store-votes`, `identity-unnamed-acknowledges` | Too few seeds | A second machine appears as the network divides | 2, 2, 2 |
| `identity-replaced-in-one-entry`, `identity-pending-new-store-votes` | The same | A fork at the admission | 3, 4 |
| `identity-pending-old-store-votes`, `identity-only-named-candidates` | The same | A fork, or the leader's reboot, at the settlement | 5, 6 |
| `identity-third-voter-leaves-at-once`, `identity-third-voter-enters-at-once` | The same | A fork at the demotion or the promotion | 7, 8 |
| `ack-at-commit` | Followers infer most commits, and a cut spared the messages in flight, so they learned of the rest | A leader with a slow disk is cut off at its acknowledgement, and those messages are dropped | 11 |
| `read-during-restore` | Too few seeds; it was found at seed 24 | One range gets no batches of a restore | 4 |
| `write-during-restore` | The foreign write mostly preceded the fence, or was absent | A write follows that interruption | 8 |
| `discard-committed-restore` | All ranges open within one round trip | One range gets no opening | 20 |
| `recovery-forgets-previous-ids` | It showed only if a node of the first recovery returned after the second | Each participant must list all earlier IDs | 1 |
| `loss-keeps-staged-copy` | The client's retry stages the same tag, which discards the old copy | A save that nobody repeats, and that the first range has lost | 69 |

The causes are from reading, apart from the seed 24. Of 77 planted bugs, the seeds 1 to 120 were run for 63 on the code of commit 4c2392aa, before its rebase. They found 59, the last at seed 84, and all pass without a patch.
The other 18 each failed the test that [testing.md](../docs/testing.md#planted-bugs) names.

A thirteenth script aimed at `recovery-ignores-uncommitted-entries`: one follower misses a write, and the other reboots at its acknowledgement. It found the bug in 1 of 14 runs, which is no better than the
random rounds, and is not kept. Probably the rebooted follower has mostly stored a later commit index than the other has.

Two checks that the redesign had weakened are back. Before a lossy recovery, the run waits until every participant has loaded its tags and stored what it has applied, so no replica is left out of the lower bound.
And a rollback undoes a recovery under random load and crashes, after which the two clusters run side by side. Neither found a defect.

The seeds found two gaps in the [orderly stop](bugs/promotion-during-a-stop.md), both through delayed frames. A profile was flat, with the codec at 16%, so the seeds were not made faster.

## What the seeds found

| Symptom | Cause | Fix |
|---|---|---|
| `DEADLINE`, 1 seed in 10,000 | An operation that finishes the holder of its locks gave each of two writes the whole remaining timeout. The release before had that too | `TagFinisher` takes the timeout anew for each |
| `LIVENESS`, 1 in 2,900 | A range that a snapshot created inside a missed split took the node's store ID instead of its ancestor's, and so looked like a new disk | It continues its ancestor's store |

No seed showed a lost write, a wrong answer or a counterexample to the design.

One behavior is by design, but surprised us. A clone that runs for a moment leaves its position with a witness. After the clone is gone, that witness gives the *original* a new store ID.
Its settled replicas are spared, but not if it has just rebooted. A power loss before their readmission then needs `orthant recover`, although no disk was ever rolled back. That recovery loses nothing.

## Wrong alarms

- The counter restarted at 0 after a deletion, so a lagging replica seemed to have a newer value.
- A node that is still joining has the tokens, but is no member, so no revocation lists it. It must refuse a revoked token once it is ready.
- A replica without a leader deletes completed operations' records by itself after a minute. No run had been leaderless that long.
- A message of a dead node arrived up to 5 s late, after another node's SIGTERM, so that one saw no reason for a demotion. That is a small gap in the product: an acknowledgement of `StopNotice` would close it, except for a death during the stop.
  The round now lets such messages arrive first.
- A retry of a save that a lossy recovery had cut short gets `conflict`, as documented.
- A round ended before the witness above had reported.
- `ElectionRules` counted a node that had deleted its replica as one that had promised nothing.
- In seed 10462, the operator's client drew a voter of a range that a recovery had just created empty, before it had applied its configuration.
- A node was paused for 3 s between receiving a request and starting its timeout. `DEADLINE` no longer counts a pause.
- An excluded node had been cut off before its directory listed any participant. Nobody dials an excluded node, so it runs on, without a replica, as the design allows.
- The model of the shared tags never finished, because clients abandoned operations throughout a long outage, and each multiplies its states.

## Runs

Of the seeds 1 to 24,000 on the product code of commit 0ad38c5f, 23,997 pass. Seeds 4934, 10462 and 18490 raised three of the wrong alarms above, and pass with the corrected checks on the same product code.
Ten threads on a busy machine ran 11 to 13 seeds per second.

| In these runs | Count |
|---|---|
| Clones | 10,003 |
| Rollbacks | 4,653 |
| Empty disks | 3,625 |
| Empty machines beside their running predecessors | 10,104 |
| Predecessors that returned later | 918 |
| Configurations with a demoted member | 18,079 |
| Recoveries that must lose nothing | 7,805 |
| Recoveries that may lose writes | 6,678 |
| Of those, with an acknowledged write lost | 622 |
| Interrupted recovery commands | 4,941 |
| Excluded nodes that returned and exited | 3,295 |
| Completed moves | 50,023 |
| Files sent in snapshots | 613,151 |
| Partial appends | 68,202 |

### With the scripted rounds

At commit b922f599, **19,999 of the seeds 1,000,001 to 1,020,000 pass, and seed 1014666 fails `LIVENESS`.** No seed lost a write that it had to keep, or gave a wrong answer.
In the failed one, a [delayed acknowledgement](bugs/promotion-during-a-stop.md#a-delayed-acknowledgement) left ranges waiting for a dead node after an orderly reboot. That is fixed since, and the seed passes.
Of eight runs of `testkit/simulate --seeds 2500 --threads 12`, seven took 238 to 273 s, and one took 598 s, for a reason that was not examined.

| In the passed runs | Count |
|---|---|
| Simulated hours; injected faults | 255; 271,974 |
| Acknowledged writes; checked queries | 1,841,804; 2,480,389 |
| Clones; rollbacks, apart from those before a scripted recovery | 10,872; 3,255 |
| Empty disks; empty machines beside their predecessors | 2,568; 10,203 |
| Each scripted round | 624 to 646 |
| Recoveries that must lose nothing; that may lose writes | 5,932; 7,697 |
| Interrupted recovery commands | 4,524 |
| Completed moves; ranges at the end, from one per run | 38,730; 142,584 |
| Files sent in snapshots; partial appends | 599,864; 71,627 |
