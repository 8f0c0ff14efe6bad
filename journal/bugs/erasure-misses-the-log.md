# Deleted data outlived the hour in the log

A code review (by a model) recorded the tag names. An independent tester (a model), area `durability`, suspected the ID from reading the code. Both then showed in simulated time.

## How it showed

- The name of a dropped tag stayed in the image of every range, in Base64, until 4,096 later records displaced it. A search of the files for the plain name finds nothing.
- The deletion of an ID that the range did not know stayed in the log for as long as the node restarted less than 20 minutes apart.

## Causes

`TagVersions` keeps a record of each drop, so that queries can compare ranges. Only the number of records was limited.

Log entries leave by the age of their file, and each start copies them to a new one. A known user's deletion schedules a compaction, whose time is stored. An unknown one changes nothing, so it scheduled nothing.

## Fix

- `TagRecordExpiry` deletes the records up to the newest drop, 12 minutes after the range knows that drop to be complete. It is part of the state machine, and keeps one pending ID and time in the range's metadata.
  A record waits for at most two expiries. A checkpoint follows within 2 minutes, and the old log file goes about 20 minutes later.
- A range learns that an operation is complete only from a later one. The leader of the first range therefore runs an empty operation within a minute of a drop.
- The highest deleted ID still counts as evidence of a committed operation after a loss of data.
- A replica saves its replayed entries a minute after a start, or at once if its image is 2 minutes old by the range's clock.

## Rejected

- A new replicated command. Commit 69a9d54 cannot decode it, which would end rolling upgrades.
- A timer on the leader. Restarts would postpone it, which is the second bug again.
- Deleting at fixed times of the range's clock, with no stored state. The ranges' clocks differ, so some range would delete a record seconds after its drop, and fail unrelated exports.

## Cost

- Replicas that are upgraded at different log indexes expire records at different ones, and a replica whose digest differs is rebuilt. So the digest omits the records of completed operations,
  and travels in a new message, `StateDigestReport`. During a rolling upgrade, replicas compare digests only within their version. No stored format changes.
- An export by parts gets 409 if any tag was dropped, or a prefix replaced, after its plan and over 12 minutes ago. Clients plan again unless they write to a pipe, a stream or a callback.
- One checkpoint per replica after each start, and one after each expiry.

## What remains

An operation counts as complete only once all earlier ones are. So a replace that stays open for hours keeps the names of later drops that long. Names also stay while a range has no leader, since its clock stands still.
Both cases got a test in `ErasureTest` that was expected to fail; [a later fix](dropped-name-stays-without-a-leader.md) covers the second. Two fixes were worked through at the time, and neither was built:

- Deleting a record above `completedId` raises the digest's `omittedId` above it, which fails every query. Replacing the name by a hash keeps lookups by name, but not by pattern; and a
  range that had hashed a record would list other operations than one that had not.
- A range without a leader applies nothing. Expiring by a node's own clock would give its replicas different records, and a replayed entry would bring the name back.

## Tests

`ErasureTest` failed for both cases before the fix. `ErasureScenarioTest` covers the empty operation.
