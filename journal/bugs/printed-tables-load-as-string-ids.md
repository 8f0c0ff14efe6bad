# JSON and printed tables loaded as string IDs, and a long line stalled the check

Found by an independent tester (a model), area `import-fixes`.

| Case | Cause | Fix |
|---|---|---|
| JSON Lines, and the framed, quoted or markup output of sqlite3, became users. A deletion from them deleted nobody | Every line is a valid string ID | A list is refused if one of its first three lines starts a JSON object, or has `user_id` in a frame, in quotes, in markup or before `=` |
| A first line of 1,000 letters got no response in 30 s, and one of 9,000 words got 500 | The pattern for column names backtracks | Only a line of up to 64 characters can be a name |

Refusing every line that contains `user_id` would have refused IDs such as `user_id:17`.

**Tests.** `StringImportTest.refusesALineThatMayBeNoUser` and `refusesAVeryLongFirstLineAtOnce`.
