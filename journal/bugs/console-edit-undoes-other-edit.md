# A second editor undid the first one's change of a definition

Found by an independent tester (a model), area `console`, on 0.4.0.

## How it showed

Two tabs opened Edit. One changed the expression, the other then the description. Both succeeded, and the old expression was back. Saving also recreated a deleted definition.

## Cause

The dialog sends all fields, and the API had no condition on what a change replaces.

## Fix

Changes and deletions take `if_expression` and `if_description`, which the coordinator checks under the lock of the definitions. A version per definition would have changed the stored format,
and the time of the last change has a resolution of seconds in the API. A hidden definition counts as absent, so the condition cannot confirm a guess.

With a condition, a repetition after a lost response would conflict with its own first attempt. So the console repeats the sequence of an unchanged request.
Edit also keeps line breaks, cannot copy a definition by renaming it, and accepts unknown tags in an unchanged expression.

## Tests

`DefinitionsApiTest.conditionalChangeAppliesOnlyToTheContentThatItNames`, and the last two tests of `console/test/definitions.test.js`.
