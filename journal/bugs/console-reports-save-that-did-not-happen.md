# The console reported a save that had not happened

**Found by** an independent tester (a model), area `console`, in Chromium.

**How it showed.** A save lost its response, and another client then replaced or dropped the tag. The user's next attempt said "Saved 55,863 users" over
the other client's members, or "Saved 0 users" with no tag.

**Cause.** Every retry repeated its sequence. A node acknowledges a committed sequence without saving again, and returns the tag's present size.

**Fix.** `TagSaver` gives each attempt a new sequence, which also fences the earlier ones. Only a replacement whose expression may read its own tag, by name,
pattern or tag range, repeats the sequence, since `NOT a` saved twice as `a` undoes itself. Its message then says that the save applied once, and that the size includes
later changes. Each tag has its own producer, so a save under another name does not make that sequence stale.

**Rejected.** A new sequence always: it applies the self-referring save twice. Comparing the tag with the expression afterwards: concurrent updates make them differ anyway.

**Costs.** A retry does the whole save again. One producer ID per tag and page, instead of one per page.

**Tests.** `outcomes.test.js`, through a proxy: "saves again after a lost response…" and "applies a save that reads its tag by prefix once…". `syntax.test.js`.
