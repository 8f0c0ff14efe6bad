# A lookup reported loaded days as missing, and refused documented input

Found by independent testers (models), areas `daily-use`, `evaluation` and `delegates`.

| Symptom | Cause | Fix |
|---|---|---|
| 30 missing days where the count had 8 | Only the user's range was asked | If it lacks a day, all ranges are asked for up to 500 ms |
| `spend < 1e70` got 400 | The operand was printed with 71 digits and parsed again | Such a constant keeps its exponent |
| A definition failed while another range was down | It was expanded for all IDs | It is expanded for the user's position |
| `user --allow-unknown-tags` was unknown | Missing | Added |
| `“men's wear”; “women's wear”` in a crosstab was one item | The list paired the apostrophes | It knows the lexer's quotes |

**Tests.** `QueryResultsTest.lookupListsOnlyTheDaysThatEveryRangeLacks` and `DataCommandsTest.acceptsTheDocumentedOptionsOfLookupsAndCrosstabs`. The third row has only the tester's script.
