# The console showed figures that were not what their labels said

**Found by** an independent tester (a model), area `console`, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| In German, 174,511 users read 175.000; in German, Japanese and Chinese, 1,234 read 1230 | Compact notation rounds even where the locale has no unit for that magnitude | A number is rounded only if its formatted parts include a unit |
| With the node paused, a new expression got the previous one's "Last known count", beside an undimmed bar and percentage | The stall handler did not know whose count was on display | It removes the count and the charts of another expression, and dims all three figures |
| A sixth comparison displaced the first; a link with seven compared five, in silence | Two truncations to the column limit | All are kept, and the overlap names those that it leaves out |
| Names that differ in repeated spaces looked alike (found by a developer, a model) | `white-space: normal` | `pre-wrap` |

**Costs.** Longer numbers in some locales.

**Tests.** `figures.test.js`, and "shows repeated spaces in a tag name" in `input.test.js`.
