# A retry in the console emptied a new tag

**Found by** an independent tester (a model), area `console-and-read-fixes`. It was a regression of the fix in `console-reports-save-that-did-not-happen.md`.

**How it showed.** The response to saving `NOT ANY(segment:*)` as the new tag `segment:rest` was lost. The user pressed Save and then Replace, which left 0 users instead of 700.

**Cause.** `TagSaver` repeated the sequence only for replacements, on the wrong assumption that a new tag cannot be its own source. A pattern or a tag range can match it.

**Fix.** A save that may read its tag repeats its sequence with either button. `if_absent` is not part of the logged operation, so a node treats both as one request, and its refusal commits no sequence.

**Costs.** None.

**Test.** `outcomes.test.js`: "applies the first save of a tag once if it reads that tag by prefix".
