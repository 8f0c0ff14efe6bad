# A long list of tags froze the editor

**Found by** an independent tester (a model), area `console`, in Chromium.

**How it showed.** Pasting `ANY(…)` with 4,000 tags froze the tab for 15 s, and with 9,000 for over 70 s.

**Causes and fixes.** Times are single runs with 9,000 tags, on a busy machine.

| Cause | Fix | Without it | With it |
|---|---|---|---|
| The layout of one element per token, at each key | Above 1,000 tokens, only the error and the caret get an element | 20 to 73 s per key | 0.3 to 0.5 s |
| `selectionStart` was read once per token, and each read is slow in a text of many lines | It is read once | 4 to 9 s per key | the same 0.3 to 0.5 s |
| A click in the breakdown inserted the whole text again, and `insertText` is slow for many lines | Only the new characters are inserted | over 120 s | about a second |

**Wrong guess.** The first fix alone looked complete with a list on one line. A pasted column has one tag per line, which revealed the other two causes.

**Costs.** Long expressions have no colors. Undoing a narrowing that added parentheses takes two steps.

**Tests.** `input.test.js`: "lays out few elements…" and "narrows an expression without inserting its text again". They count operations, not time.
