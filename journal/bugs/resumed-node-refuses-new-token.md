# A node that resumed from a pause refused a valid new token

**Found by** an independent tester (a model), area `clients`, on real processes.

**How it showed.** A token was created while a node was paused. Of the calls that waited at that node, up to 5 of 30 got 401, which is final. Controller and other nodes did it alike.

**Cause.** [A node calls a token invalid](cut-off-node-refuses-new-token.md) only within 2.5 s of a reply of the controller. That time started at the reply's arrival, which proves nothing:

- The reply may be older than the pause, or delayed by the network.
- A deposed controller keeps its role until its ticks have counted a missing quorum, and answers its own reports meanwhile.

**Fix.** The 2.5 s start at a time at which the controller certainly had no successor. Every 100 ms it starts a round of heartbeats in the system range, which followers already echo for recoveries.
A report carries its send time. The reply returns that time minus the age of the last round that a majority has echoed. Only the rates of the clocks matter.

`TokenRegistry.isKnownInvalid` is the only user of `isMetadataCurrent`. The users of `isControllerReachable` choose a route or a wait, and decide no answer.

A tester of area `operator` saw a removed node, which still ran, refuse a new token too. A creation does not wait for such a node, so its validity now ends when a reply tells it of its removal.
That takes up to one report period.

**Rejected.** Ignoring replies for some seconds after a detected pause: it covers neither a delayed reply nor a process that runs slowly.
`Leader.hasLiveQuorum` counts ticks, which stand still in a pause, and takes a buffered response for a new one.

**Costs.** Two optional wire fields, and no further message. The validity is shorter by the age of the round, a few tenths of a second.
While a node of 69a9d54 is the controller, it confirms nothing, so upgraded nodes answer a wrong token with 503.

**Tests.** `TokenScenarioTest.delayedReplyOfTheControllerDoesNotMakeANewerTokenInvalid`, `resumedControllerDoesNotConfirmItsOwnMetadata` and `removedNodeDoesNotCallANewerTokenInvalid`. Each failed without the fix.
