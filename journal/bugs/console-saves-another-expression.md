# Replace stored another expression than the one that the user had chosen

**Found by** an independent tester (a model), area `console`, in Chromium.

**How it showed.** With the question about an existing tag open, Back changed the expression behind the dialog. Replace then overwrote the tag with that one.

**Cause.** The dialog read the editor at each submit, and a modal dialog does not block navigation.

**Fix.** Navigation cancels the save and export dialogs. A save that was sent cannot be cancelled, so the dialog also keeps the expression with which it was opened.

**Costs.** Back cancels a running export.

**Tests.** `outcomes.test.js`: "closes the save and export dialogs…" and "keeps the expression of a save…".
