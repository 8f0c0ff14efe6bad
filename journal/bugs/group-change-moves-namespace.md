# A group's first write prefix doubled retried increments

**Found by** an independent tester (a model), area `access`.

**How it showed.** An increment of 100 was retried after its group had got a write prefix, and the sum was 200. The group's streams had no position.

**Cause.** The namespace of producer IDs and streams followed from the present rights.

**Fix.** The stored group has `shares_namespace`, set at its creation and copied by every change. A new group has its own namespace also without a prefix, so limiting it later keeps both exactness and isolation. Without the field the rule
of 0.4.0 holds. It is written from feature version 2 on; before, a change that would move the namespace gets 409.

**Costs.** A new group without a prefix no longer shares streams with plain tokens. A group that does share them keeps them when it is limited. A member whose set of groups changes, or whose sharing group is deleted, still gets another namespace.

**Rejected.** A namespace per token: replacing a token must keep a consumer's offsets. Sharing for every group that starts without a prefix: a later prefix would not isolate it.

**Tests.** `GroupNamespaceTest`, `KafkaRightsTest.positionSurvivesTheFirstAndTheLastWritePrefix`.
