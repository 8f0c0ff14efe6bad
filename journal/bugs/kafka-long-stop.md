Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A long stop, expired offsets or another token made Kafka records apply again

**Found by** a review (a model) of the documented caveats, and as leads of independent testers (models).

In each case old adds applied again, so deleted users returned. The tests are in `KafkaIngestTest`; [kafka-cursor.md](../kafka-cursor.md) has the design and its costs.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The offsets expire while the first record looks recent | Only the record's timestamp told an expired group from a new one | The cursor never expires, and the partition continues there | `lossOfTheCommitAppliesNoRecordAgain`, `expiryOfOffsetsAloneReplaysNoOldRecord` |
| A crash, and then a stop of over 30 days | The ranges have forgotten the producer, so the repeated request is new | A claim has its time. After 29 days the consumer exits and names the offsets | `requestThatCannotBeRepeatedStopsTheConsumer`, which ages the claim |
| A crash, and then a token with another tag prefix | The prefix is part of the producer ID | The commit names the prefix, and an unfinished request of another one is refused | `anotherTagPrefixContinuesOnlyIfNoRequestCanHaveApplied` |
| MirrorMaker copies the offsets | The commit has another topic ID, which was read as a recreated topic, so the consumer started at offset 0 | The commit names the Kafka cluster too, and a foreign one is refused | `offsetThatWasCopiedFromAnotherKafkaClusterIsRefused`, which sets such a commit |

The first design for the prefix was a trap. A record for another tag stops the consumer with a request unfinished, and the natural remedy is a wider token, which the new
rule refused. A forbidden request has applied nowhere, so the consumer now withdraws its bounds before it exits.

## What cannot be fixed

- After 30 days nothing records which ranges applied the interrupted request. Skipping it can lose updates, and repeating it can undo later ones, so the operator decides.
- 0.1.0 used another producer ID and stored no bounds. If it crashed just before the upgrade, the records after its last commit apply again, in order, as that release did after any crash.
  Nothing says where its requests ended. Its upgrade steps ask for SIGTERM. The producer ID of 69a9d54 is unchanged.
- A group that lost its offsets before its first run with cursors, or together with a change of the prefix, has no record that the consumer can find. It is a new group, and the timestamp guard applies.
