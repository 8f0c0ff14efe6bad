Superseded by [forced-recovery.md](../forced-recovery.md).

# A returning node's abandoned history looked newer than later writes

**Found by** an independent tester (a model), area `recovery-fixes`, with ext4 snapshots, where the [wait after a reboot](rollback-after-reboot.md) meets
the [reconciliation](../reconciliation.md). Each had been tested alone.

## How it showed

C is down, A and B acknowledge requests, A stops, and B reboots on an older snapshot and gets `--accept-data-loss`. Those requests are lost, as documented. But when A returned:

| The lost requests included | Effect |
|---|---|
| A split | A's right half replaced the data that the parent had acknowledged since. A deleted user returned |
| Changes of metadata | A retention rule that was set after the recovery reverted |
| More entries than the new history had | A answered counts from its history, until an append revealed the conflict |
| Splits, and the range had replaced A | A answered from its right halves without an end, and its writes failed. Some halves were deleted without the option |

## Cause

`trustDisk` made B intact, so the election had an intact majority and skipped the `RecoveryGate`. Only the term was raised. Indexes, generations, operation IDs and metadata
versions were issued again, and every comparison of them preferred the abandoned history.

## Fix

- **A candidate whose term is 2^20 above its last entry asks the gate.** The skipped terms are the marker, so it needs no stored flag, survives restarts, and reaches C, which may win. The survey
  ends after a second with the nodes that have answered. The first entry is a `Reconcile` with the usual margins.
- **No read is supported by a replica of a later generation.** Rule L had that condition; rule F and the ancestor's support now have it too.
- **A right half that is a margin below its parent is abandoned.** The planner keeps its bounds and ignores its data.
- **A leader repeats every split that a route shows inside its bounds,** if its range was reconciled and no such route has a higher generation. A node that has such routes sends them to the members. The old
  half then meets a range of its own ID, and the existing checks stop it, or quarantine it with the option. Until then, no member tells it that its removal is unknown, which would delete it.

## Wrong guesses

- **The margins suffice.** Reads were right then, but a route table never forgets a bound, and a replica attests nothing while its node has a right half inside it. So the old half cannot simply be deleted.
- **The bounds reach the leader by themselves.** Nodes report only ranges that they lead, and nobody leads an abandoned half.
- **The command should always accept a loss.** That discards staged replaces, which an intact disk must keep. It now does so only if a reply proves a loss.

## Cost

- The operator's step takes one to two seconds longer. A restore that is loading in that range fails with `conflict`.
- A node of 69a9d54 cannot apply the `Reconcile`, so a missing node must be upgraded before it returns.
- Reads can time out between the return of the node and the append that reveals the conflict.

## What remains

- A rolled-back disk beside an empty one was at first left as a limit, and [fixed later](empty-disk-confirms-rollback.md).
- A lost right half whose majority was missing during the operator's step can elect a leader when it returns. That was [fixed later](lost-right-half-returns.md), as far as it can be.

## Tests

`AbandonedHistoryScenarioTest`. Its tests of the four effects failed without the fix.
