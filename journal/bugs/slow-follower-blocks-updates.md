# One slow follower made its range refuse all updates, again and again

An independent tester (a model), area `memory-fixes`, found it. The fix in snapshot-after-snapshot.md caused it; no release has it.

## How it showed

Updates of 7 MB/s, and links of 3 MB/s to one follower. About once a minute, even an update of one pair got 429, for up to 10 s.

## Cause

`LogHolds` refused every update during each repeated snapshot transfer. That assumes that the member keeps up once it has caught up, which one behind a slow link never does.

## Fix

- Updates of up to 4 KiB are never throttled, and larger ones go on at a rate that fills the slack above the limit in a minute.
- Once the slack is full, the leader releases the entries instead of refusing updates.
- Only one transfer of a member may throttle within 30 minutes, and the leader logs it.

Without any throttling, a rebuild beside steady updates would never end again. Sending old entries from the log on disk would need none, but that log has no index.

## Cost and what remains

Large updates are still slowed during one transfer, and can get 429; that is a known issue. A rebuild whose throttled transfer fails or fills the slack
ends only in a pause of the updates, or at its next attempt 30 minutes later.

## Tests

`RebuildUnderLoadTest.smallUpdatesContinueWhileLargeOnesAreRefused` and `memberThatFallsBehindAgainDelaysNoFurtherUpdates` fail without the fix.

rebuild-needs-throttling.md removed the throttle.
