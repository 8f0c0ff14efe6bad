# A feature version for rolling upgrades

## Problem

[Extensible messages](extensible-messages.md) let two releases decode each other, but no node knew another's release. So each change of behavior needed a branch for old peers, which stayed for ever:
a link survey that counted two old nodes as connected, a duplicate notice without a version, and a check of imports in both directions. One gap [could not be closed at all](bugs/import-repeats-after-upgrade.md),
because an old leader cannot be changed, and nobody could tell when the last one had gone.

Binding votes to disks cannot run beside the old rule, so 0.4.0 needs a full stop. That was the moment to delete those branches, and to add what avoids the next stop.

## Design

Each node reports its release and the highest feature version that it supports, in its member record. The cluster's version is one key of the system range. A later release keeps the wire version,
and sends a new message or writes a new entry only from the cluster's version on.

| Question | Choice | Other option |
|---|---|---|
| Who raises it? | The controller, once all members support it | An operator's command keeps a way back for as long as it is wanted. But it is a step to forget, and a start of a new release may rewrite the disk anyway |
| Does a dead node count? | Yes, until it is removed | Otherwise it returns with the old release, and can only exit. Three nodes would then have no spare |
| A member whose record the controller lacks? | It counts as version 0 | Counting only known records would raise the version past it just after a change of controller |
| A node that is too old? | The controller refuses its reports, and it exits at the first metadata that it sees | A check in the handshake is earlier, but the transport has no metadata, and the operator would see only refused connections |
| One number, or a set of features? | One number | Releases are linear |

A node can be downgraded between its report and the controller's write. It then exits when the metadata arrives, or stops at the first entry that it cannot decode. It applies nothing wrongly.

0.4.0 is version 1, which needs no key, and has no gated feature yet. `FeatureVersionTest` runs a release that claims version 2 through the real controller.

## What was deleted, and what stayed

| Code | Outcome |
|---|---|
| Refusing an old node's import after a new node's | Deleted, with `LegacyLeaderTest` |
| Link surveys, duplicate notices and reports without their later fields | Deleted |
| Refusing the repetition of an import that 0.1.0 or 0.2.0 has recorded | Stays. It reads stored records, which a direct upgrade still finds |
| `@OptionalField` and the skipping of unknown messages | Stay. An addition that an old node may ignore needs no feature version |
