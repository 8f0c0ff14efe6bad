# `node remove` called a node that had joined no member

It showed when an independent tester's script (a model, area `operator`) for another bug could no longer stage its scenario.

**How it showed.** A new node was listed as `up`, and paused. The controller restarted. `node remove` then got "is not a member", although the restarted node still listed it as `up`. On resuming, it was a member again.

**Cause.** That of [unlisted-node-accepts-revoked-token.md](unlisted-node-accepts-revoked-token.md): the successor had not received the record, and records flowed only from the controller.

**Fix.** Node commands accept every ID in the metadata's `members`. A node that knows more members than the controller's reply counts sends it their records, so the node is listed as `down` everywhere.

**Tests.** `NodeRemovalTest.nodeThatOnlyAFailedControllerHasListedCanBeRemoved` and `nodeThatOnlyARestartedControllerHasListedIsDownOnAllNodes` failed without the fix.
