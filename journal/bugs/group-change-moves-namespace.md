# A change of groups doubled retried increments

**Found by** an independent tester (a model), area `access`. A second one, who tested the first fix, found the two regressions below.

**How it showed.** An increment of 100 was retried after its group had got a write prefix, and the sum was 200. The group's streams had no position.

**Cause.** The namespace of producer IDs and streams followed from the present rights.

**Failed first fix.** Each new group got its own namespace also without a prefix, and a field of the stored group marked those of 0.4.0 as sharing. That caused two bugs which 0.4.0 does not have:

- The key held all groups of a member. So a new read-only group for a provider's group `Everyone` moved every writer without a prefix, and a retry gave 200 again.
- A backup holds no groups. After a restore, the same `group set` gave a group of 0.4.0 another namespace, and its Kafka consumer exited.

**Fix.** `GroupNamespaces`, one metadata entry, records each group when it can first write, by the rule of 0.4.0: it shares the namespace of plain tokens unless it has a prefix. No change or deletion alters the record, and the manifest of a backup
has a copy, which a restore sets before its commit. A token's key is its fixed set of groups, as in 0.4.0. The key of a provider's user is only its first isolated group, or its groups from 0.4.0, so later groups do not move it.
A backup of 0.4.0 does not say which groups existed, so after its restore all count. The entry is written from feature version 2 on; before, a change that would move the namespace gets 409.

**Costs.** `group set` and `group delete` take two metadata updates. A restore needs the controller if the backup has recorded a group that writes. A group that is limited later stays in the shared namespace.
Provider's users with the same first isolated group share a namespace. Beyond 750 records, the oldest deleted groups are forgotten.

**Open.** A provider's user still moves, as in 0.4.0, when it joins or leaves the group that decides, for example its first group without a prefix. The same groups then follow from two histories that need different namespaces, so only a record per user could tell them apart.

**Rejected.** A namespace per token: replacing a token must keep a consumer's offsets. One per provider's user: it would move all of them at the upgrade. An entry per group: tokens, groups and rules already fill 2,006 of the 2,048 entries.
An option of `group set` for restores: the default would stay wrong.

**Tests.** `GroupNamespaceTest`. In `KafkaRightsTest`: `positionSurvivesTheFirstAndTheLastWritePrefix`, `positionSurvivesARestoreAfterTheFirstAndTheLastWritePrefix`.
