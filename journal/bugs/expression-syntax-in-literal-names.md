# `{today}`, `*` and `6m` destroyed data or did nothing

Found by an independent tester (a model), area `daily-use`.

| Input | Effect, with exit status 0 |
|---|---|
| `save 'campaign:{today}'` | Each night overwrote the one tag of that literal name |
| `drop 'visited:{today-90}'`, `drop_prefix("visited:*")`, a breakdown by `country:*` | None |
| `set_retention("spend", None)` | The rule of `spend:` went on dropping |
| `retention set visited: 6m` | Dropped the history after six minutes |

**Cause.** Only expressions expand dates and patterns. The few guards were in the command line, and its retention used the parser of timeouts.

**Fix.** The node refuses a relative date in the tag of a save, an import or an update. Names from data, in cells and Kafka records, stay text: a search term must not stop a consumer.
`LiteralNames` refuses a drop, breakdown or rule with a date, `*` or quote unless a tag has that text, so the tags that this bug made can still be dropped. The command refuses `m` and takes `min`; the API has only seconds.

I first refused every deletion of an absent rule. The project's own benchmark relies on it, and so does any retry. The node now refuses only a prefix that differs from a rule's in punctuation or case.

**Tests.** `DataCommandsTest.refusesTheSyntaxOfExpressionsInLiteralNames` and `retentionRuleDropsAnIdleTag` failed before. The three scripts hold.
