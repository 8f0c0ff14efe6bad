Superseded by [replica-identity.md](../replica-identity.md).

# One cut link and a reboot stop service

Found by an independent tester (a model), area `membership fixes`. A regression of the [wait for witnesses](replaced-node-returns.md). **The first two parts are open.**

## How it showed

Three nodes, and only the link between n2 and n3 is cut.

1. After a power loss of all, no write succeeded for 40 s. Before the rule, the cluster served after 12 s.
2. After a reboot or a disk replacement of n2 alone, counts through n2 got 504 while its `/readyz` was 200. n1 and n3 served.
3. The error said to start nodes that were running, and named no link. The manual said that an election of all replicas ends the wait.

## Cause

A recovering follower counts only once both other voters have fsynced its position, and positions travel only directly.

1. n1 wins the unanimous election, but neither follower gets its second witness, so nothing commits.
2. The replica of n2 attests nothing while it recovers, and n2 cannot reach n3. Its reads get one attestation of the two that they need. Readiness never reverts and does not depend on a majority.

## Fix

Only of the third part: the error and the log name the links, and the manual describes the wait. After a disk replacement the error still gives no reason, because only unverified replicas report their wait.

## Rejected, on paper

| Option | Why not |
|---|---|
| Exempt a rebooted node from the rule | It cannot tell its disk from an old one, and a replacement may reboot too |
| Relay positions through the leader | A newer position erases a peer's evidence of a rollback, and the rule that protects it holds per pair of nodes |
| Forward a read that lacks attestations to a peer | A new mechanism in the read path, with no time left to test it |
| Keep a node unready until its replicas have recovered | One range without a majority would take the node away from all other ranges |

## Cost

None for the new text.

## Tests

`RebootWithCutLinkScenarioTest`. `updateSucceedsAfterARebootOfAllMembers` and `countSucceedsThroughTheRebootedNode` are expected to fail.
`errorNamesTheLinkAndItsRepairEndsTheWait` failed with the old text.

For a disk replacement, `countSucceedsThroughTheNodeWithAReplacedDisk` and `errorNamesTheLinkAfterADiskReplacement` are expected to fail: the count gets no result, and the node adds no reason to its error.
`repairOfTheLinkEndsTheWaitAfterADiskReplacement` shows that another node serves meanwhile, and that the new node serves once the link is repaired.
