# A double click or a completion changed the audience

**Found by** an independent tester (a model), area `console`, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A double click in the breakdown added two tags | The table was sorted again between the clicks. The tag list and the comparison chips acted twice too | The audience view ignores clicks whose `detail` is above 1 |
| `all` and Enter gave `allergy`; `not` and Tab gave `notifications` | The first completion is preselected, and tags came before keywords | A complete keyword comes first |

**Rejected.** Ignoring clicks for some milliseconds: it also drops a quick click on another tag, and ignores the user's double-click setting.

**Costs.** None known.

**Tests.** `input.test.js`: "acts once on a double click" and "keeps a typed keyword…".
