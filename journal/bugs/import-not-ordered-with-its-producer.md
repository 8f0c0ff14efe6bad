# Imports were not ordered with the other requests of their producer

Found by two independent testers (models), areas `histories` and `imports`, on real processes.

## How it showed

A delayed update with sequence 1 applied after the same producer's replace with sequence 2. A late import restored a user whom its producer had deleted since. A late
duplicate of a save got 200 instead of 409. A `producer_id` of 250 bytes could not import.

## Cause

Sixteen batches are in flight, and a producer may have one write per range, so the importer wrote as `ID/import-0` to `ID/import-15`. Those shared nothing with `ID`,
and their suffix counted against its 256 bytes. For a committed save, only the first range compared the sequence.

## Fix

- A replace uses the client's producer and sequence, like a save. Its batches never needed them.
- The derived producers, now *lanes*, end with a control character and a number, which no client can send. The leader refuses a lane's batch if its log has a higher sequence of the
  base producer. Otherwise it appends an empty update of the base producer, then the batch. That entry makes earlier requests stale, also other lanes of an earlier import.
- The leader's log is its applied table and its own unapplied proposals. A new leader answers `BUSY` to batches until it has applied what it inherited. A deposed leader
  is harmless: its entry commits only on top of the log that it checked.
- A lane continues only after an acknowledgement. So a batch behind a later one of its lane and sequence is a duplicate, and is acknowledged. Before, a repetition with the same
  sequence got 409 from its first batch on and stayed incomplete, if it had over 16.
- A duplicate of a committed save, replace or drop sends an ignored step to all ranges, and gets 409 if one of them has a later request.

## Other options and wrong guesses

| Option | Why not |
|---|---|
| The state machine compares the base producer | The first design. During a rolling upgrade an old replica would apply a batch that a new one refuses, and they would diverge |
| A new command | An old replica cannot decode it |
| One empty write to all ranges before the import | It does not stop a batch that arrives after a later request, and one unavailable range would fail every import |
| Recognizing the old suffix | A client may use `x/import-3` as its own ID |

With the last item of the fix, simulator seed 134 failed. The new step had only shifted its timing: see [unstaged-idle-drop.md](unstaged-idle-drop.md).

## Cost

One more small log entry per batch and range, and one more producer per import and range. No stored or wire format changes. A duplicate of a committed save waits up to half its timeout
for an unavailable range. The lanes have new names, so an attempt through a node of the last release is not fenced by its repetition through an upgraded one, and an old leader does not check the base producer.
The new names also let [an import repeat after the upgrade](import-repeats-after-upgrade.md).

## Tests

`ImportOrderScenarioTest` and `ImportTest.importIsOrderedWithTheOtherRequestsOfItsProducer`. Each case failed with its part of the fix removed.
