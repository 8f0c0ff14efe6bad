# The console showed the next user the previous one's data

Found by an independent tester (a model), area `console`, on 0.4.0.

## How it showed

After a token was revoked, someone signed in with the token of a narrow group. The breakdown, the overlap, open dialogs and the looked-up ID of the previous user stayed on the page.
After Sign out, single sign-on signed the same person in again without a prompt. A denied sign-in lost the link.

## Cause

A 401 only hid the views. Their state is spread over many modules, and nothing read the token's rights again.

## Fix

A page serves one identity. A 401 after the first data, a change in `/v1/identity`, which the page reads every 5 s, or a return from the browser's page cache reloads it.
Clearing each view was rejected, since the next view would forget to. A sign-in after Sign out sends `prompt=login`, and the link is restored before the provider's answer is judged.

## Cost

One small request every 5 s per visible page. The text of an open dialog is lost at the reload. The link stays, with the previous expression, as it does in the browser's history.

## Tests

`console/test/session.test.js`, and "a denied sign-in keeps the link" in `sign-on.test.js`.
