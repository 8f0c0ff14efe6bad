# An abandoned admin command overrode its successor

Found by an independent tester (a model), area `review`.

## How it showed

An operator set a retention rule of `9s`, interrupted the waiting command, and set `90d`. The second command exited with 0, the rule ended
as `9s`, and the tags were dropped. One paused entry node was enough. `drain`, `resume`, `remove`, `move` and the token commands had the same fault.

## Cause

- The entry node repeated a command until its timeout, also after the client had gone.
- The comparison of `CompareAndSetMetadata` protected nothing, because the expected value was read only once the controller answered.
- A failed comparison returned 200, on the argument that the loser "counts as ordered before" the winner. That is false if the winner is older.

## Options

| Option | Result |
|---|---|
| Stop at a disconnect | Needed, but not enough: a command can already be on its way to the controller, and a proxy can hide the disconnect |
| A stored version per key, as a precondition | Not built. A deleted rule needs a tombstone, and version and value would be two log entries or a new format. The successor would also fail whenever the abandoned command came first |
| One version for all keys | Not built. A `remove` takes two writes minutes apart, and could not tell a `resume` of its node from any other command |
| Fencing tokens in the controller's memory | Chosen |

## Fix

A token is issued with the reply to a committed write, so it comes from a current controller. A command uses a token that was issued while its caller still
waited. Any command that the caller starts after giving up therefore has a higher one. `CommandFence` keeps the highest token per key, node and range, and refuses
lower ones and those of other controllers. A command that changes nothing registers its token too. A refused or failed comparison is repeated with a new token only while the caller waits.

The clients fetch the token themselves with `prepare`. For other programs the node fetches it, and then checks that the connection is open.
`prepare` is a field of the command's own endpoint, so that the audit log shows an attempt that never got further.

A drain checks the fence only before its two writes. Checking in every round would let a waiting `drain` and `remove` of one node supersede each other for ever.

## What the first version got wrong

An independent tester (a model), area `cluster-fixes`, found both:

- Eight callers of one command timed out together. I registered a token when its command arrived, so each arrival made all waiting commands stale, and their retries
  arrived before any had written. My test had five callers; six still passed. Now only a command that writes at once registers its token, and one whose value is already in place succeeds.
- A revocation that got 404 wrote nothing, so a delayed creation could follow it. It now writes the unchanged value first.

## Cost

A command takes two log entries of the system range, or three from the clients, where it took none to two, and has two audit entries. Wire: two optional fields.
While the controller runs the previous release, no token is issued and commands behave as before. New clients need new nodes for these commands.

## Test

`CommandFenceTest`. Eight cases fail with the fence and the disconnect check removed, and `manyCallersOfOneCommandAllSucceed` with the first version.
`TokenScenarioTest.revocationOfAnUnknownNameFencesItsDelayedCreation`.
