# Counts of a lost range blamed the client

**Found by** an independent tester (a model), area `delegates`.

## How it showed

At 400 counts/s, 90% of the counts that touched a range without a majority got 429, without `failed_ranges`.

## Cause

Each round waited 0.4 s, above the window's target latency, so the overloaded window stayed at about 8 queries. If the voters responded without attesting, as after a reboot, it waited 2.5 s.

## Fix

Rounds [share the verdict](../lost-range-verdicts.md), and wait 50 ms. All 4,802 counts from 6 s after the fault on now name the range, with a p99 of 70 ms.

## Cost

20 pings a second to each lost node. Counts can still get 429 in the first seconds of an outage, before there is a verdict.

## Tests

`LostRangeTest`, all of whose cases failed before.
