# Copy link gave a link to an earlier expression

**Found by** an independent tester (a model), area `console`, in Chromium.

**How it showed.** After Backspace was held over 233 characters, the copied link had a part of the old expression.

**Cause.** The URL was the only store of the link's state, and each key replaced it. Chromium ignores history updates above a rate limit. The tests missed it because Playwright
passes `--disable-ipc-flooding-protection`.

**Fix.** The state lives in memory, and Copy link reads it there. The address bar is written at most every 350 ms. Each read first checks whether the user has navigated, so that
a pending write cannot overwrite a new URL before `hashchange` arrives.

**Costs.** The address bar lags by up to 350 ms during typing.

**Tests.** `input.test.js`: "copies the current link…" and "updates the address bar…".
