# The size of the three redesigns

## Problem

[Replica identities](replica-identity.md), [forced recovery](forced-recovery.md) and [Kafka offsets](kafka-offsets.md) were expected to remove about 1,830 lines: 600, 680 and 550. **The code grew by 1,581 lines instead.**

## Measurement

Whole files of the main code, at 4ae6befd and at 508d01bf. Code lines omit blank lines, comments and imports. Parts of shared classes, such as `Replica` and `RangeState`, are on neither side, and neither
are the Kafka commands and the decoders of old records.

| Area | Files | Lines before | After | Code lines before | After |
|---|---|---|---|---|---|
| Identity and votes | The Raft module; rollback detection, anchors, witnesses, duplicates, and the reports of voters | 3,267 | 3,126 | 2,245 | 2,170 |
| Forced recovery | Both `recovery` packages without `ConversionBarrier`, the command and endpoint, term histories, pre-split images, evidence of operations | 2,193 | 2,550 | 1,499 | 1,727 |
| Kafka | The consumer; cursors before, and streams with their API after | 3,853 | 5,218 | 2,752 | 3,668 |
| Sum | | 9,313 | 10,894 | 6,496 | 7,565 |

Only the first area shrank, by 4%. The formats and checks of Kafka records, which have nothing to do with offsets, went from 221 to 852 lines. Without them, the sum grew by 950 lines.

## What could be removed

Nothing was.

| Search | Result |
|---|---|
| Methods, types and constants that the main code never uses | None in these areas |
| Record components that nothing reads | Only fields of stored formats |
| Repeated runs of six lines | Among the 60 largest of the project, only the options of `orthant recover`, which resemble other commands' |
| Branches for nodes of an earlier release | None among the mentions of releases. Each reads stored data, old groups or old anchors, which must continue, or converts 0.1.0 |

The searches were by name and text, so they would miss a branch that is reachable but needless.

## Why the rest stays

| Part | Lines | Reason |
|---|---|---|
| `RecoveryCoordinator`, `RecoveryParticipant`, `RecoveryFile` | 637 | The freeze, the prepared plan and its commit, each safe against a crash. The old option had no agreement between nodes, which caused its losses |
| `RecoveryInstaller` | 284 | Applies a plan to all replicas of a node, idempotently |
| The command, endpoint and response of a recovery | 210 | The preview. The old option showed nothing before a loss |
| Offsets per ID interval, with their API | 800 | They let a consumer replay into just the ranges that were rolled back, also after a restore into other bounds |
| `GroupSeeker` | 248 | Kafka's tools no longer set a position, so `orthant ingest seek` must |
| `GroupMigration`, `CommitMetadata` | 281 | Groups of 0.1.0 to 0.3.0 continue without a duplicate or a gap. These can go with the support of those releases |

What did go are the clocks, margins and special cases that lost data.
