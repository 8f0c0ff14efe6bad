# The base of a breakdown saw a replace in some ranges only

**Found by** an independent tester (a model), area `evaluation`.

## How it showed

While a replace of another tag added users, `base_count` was 56, although `ALL` went from 48 to 60. Every `index` was computed from it.

## Cause

A breakdown pins its versions with a `CheckTags` job. Evaluators compile only the first expression of such a job, to learn whether it reads the known users, and the base is the second.
So the digests omitted the operations that add users, and the ranges seemed to agree.

## Fix

`CheckedJob.parse` tests every expression of a check, and puts `ALL` first if a later one reads the known users. Every other computation has a plan for each expression, and tested them all already.

The obvious fix, to let the evaluators test all expressions, was rejected. During an upgrade, evaluators of 0.4.0 and new ones would return different digests for the same job, and
the breakdown would fail with `tag_incomplete` after any recent replace. This way, all evaluators keep one rule, and a new entry node is right with old evaluators too.

## Cost

The entry node compiles the base once more. A breakdown with such a base repeats its round if a replace with new users switches meanwhile, as a count of `ALL` does.

## Test

`TagVersionsInReadsTest.theBaseOfABreakdownHasTheUsersOfAHalfSwitchedReplaceInAllRanges`. All three bases failed before the fix.
