# The list of overflows gave an audience's user IDs to a token without `export`

**Found by** an independent tester (a model), area `access`.

## How it showed

A member with only `write` saved a readable tag into its own prefix, and incremented 200,000 candidates by 999,999,999,999. `overflows` listed exactly the 20,000 members, and no audit event showed it.

## Cause

The endpoints passed the overflowed pairs on without a look at the caller's roles. The writer knows the IDs that it sent, but not which of them had a value.

## Fix

Unless the caller has `export` and no minimum audience size, `/v1/updates` and `/v1/streams` return one element per tag, and the error of an import names only a tag. The value is withheld too,
since a writer could give each user another one. So is the number of pairs, which would be a count below the minimum size.

The element keeps its fields, as `"user_id": ""` and `"value": "0"`, which no real overflow has. Without them, the Python client of 0.4.0 would raise `KeyError` after an applied write, and
its caller might repeat the increments. The tester's script parsed `user_id` as a number, so it was ported: it now also fails on any other value.

## Cost

Such a writer no longer learns which increments to repair. A Kafka consumer with such a token reports the offsets of the request instead of the record, and one of 0.4.0 reports nothing.

## What remains

Whether a request has any overflow is one bit per tag, like the [differences of counts](../../docs/groups.md#what-differences-still-reveal). Hiding it would lose increments silently.

## Tests

`GroupsTest.overflowsNameUsersOnlyToATokenThatMayExportThemAll` and `OverflowsTest.withholdsAllButTheTags`.
