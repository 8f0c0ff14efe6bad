# Download CSV saved the previous audience, and other figures misled

Found by an independent tester (a model), area `console`, on 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| After typing an expression, a click saved the old audience, or nothing | The button belonged to the displayed report, which leaving the field replaced | A permanent button reads the fields. It loads the report first, for a histogram's automatic bounds, so a download costs one more query. It has a timeout |
| Old figures stayed undimmed under new text, and without a warning beside a paused node | Reports listened only for `change`, and only the audience view warned | An edit dims them. A stall warns, and removes the figures of another query |
| The bound `1,500` became 1 and 500, and `9,99` in German 9 and 99 | Every comma separated | Text that the locale reads as other numbers is refused. Reading it by the locale would give a shared link several meanings |
| The prefix `spend:*` gave a user 0 tags | The text was sent as typed | Quotes and a final `*` are removed |
| An overlap did not mention missing days | It ignored the field | It shows the note of the other views |

## Tests

`console/test/reports.test.js` and `definitions.test.js`. One earlier test had the bounds `1,20` in a German browser, which is the ambiguous input; it now has `1;20`.
