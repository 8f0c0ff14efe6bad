# The console took any response for the outcome of its request

**Found by** an independent tester (a model), area `console`, who saw a save with two nodes down say both "this attempt changed no tag" and "The save may have taken effect".
A developer (a model) found the rest by applying the clients' rules to the console.

**How it showed.** Any 2xx JSON body was a success: "Saved NaN users". A 429 or 403 was shown as a plain refusal, although an earlier attempt had applied or still could.
Requests named no cluster, so a page kept working when its address led to another one.

**Cause.** `api.js` judged a response by its status class, and each attempt alone. Attempts that the page never sees exist too: Chromium resends a POST
when a reused connection closes without a response. The test shows the first copy committing and the second getting 429.

**Fix.**
- Success needs status 200, no redirect, and the fields of that endpoint. An error counts as a node's only if it is a problem with the response's status and a code.
- The page keeps the first `Orthant-Cluster` that it sees, sends it with each request, and rejects a response with another.
- 401, 421, 429 and 5xx can arise between two copies, so they leave a save's outcome unknown, even with the outcome `rejected`, which speaks of one copy. The dialog shows only the cause from such an error. The outcome
  stays unknown, whatever later attempts get, until one succeeds.

**Wrong guess.** The test first used 408 as a proxy's error, and the save succeeded: Chromium resends after a 408 as well.

**Costs.** The dialog says "may have taken effect" for some saves that did not. After a restore at the same address, the page needs a reload.

**Tests.** `outcomes.test.js`: "takes only a node's response…", "reports a refusal only if…", "reports no refusal when the browser has resent…", "names its cluster…".
`figures.test.js`: "shows no count for a response that has none".
