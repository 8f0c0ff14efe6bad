# A cut between two zones timed out breakdowns through the third

Found by an independent tester (a model), area `large-cluster`.

On 18 nodes, 17 of 18 breakdowns got 504 through nodes that reached every other node. So did tag listings, and drops, which run a breakdown.

**Cause.** With over 8 evaluators, the nodes of the reduction tree call each other. A parent that could not reach its child sent a refusal. The entry node suspected nobody, so each retry built the same tree.

**Fix.** The root splits a refused subtree into up to 8 and asks those itself, down to single nodes, on the same pinned versions. It starts again instead if it knows that one of them has stopped.
The evaluators are ordered by zone, so that few subtrees cross a zone's border. No message changed.

**Rejected.** A flat tree after a failure: at 200 nodes, the root would hold 200 lists of 60,000 tags. It now holds at most 24.

**Cost.** 250 ms for each level that fails, in every request during the cut, and one more evaluation of that subtree.

**Test.** `CutLinksTest.breakdownsAndListingsSucceedThroughTheThirdZone`, on 81 nodes. With 24 it passed without the fix.
