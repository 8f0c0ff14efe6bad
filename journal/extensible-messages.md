# Extensible messages

## Problem

The codec wrote components by position, and types by their index in one list. Any new field or message raised the wire version, and upgrading then
needed a full stop. The stall notice had been disguised as a reply with a negative call ID to avoid one.

## Options

| Option | Result |
|---|---|
| Protocol Buffers or FlatBuffers | Not built or measured. Over 40 message types would each need a schema and a conversion to the records that the code uses |
| A number and a length for every field | Not built. Every field of the hot messages would pay, for removals that a null value also allows |
| Positional fields, then numbered optional ones and an end marker | Chosen. It costs one byte per record, and 7 per message for the type's hash and the length |

A type is identified by a hash of its name, since an index in the joined list of all packages shifts when one of them grows. A collision fails at the
start. An unknown variant drops its whole message: the protocols already tolerate loss, whereas a default value could change an answer.

Disk formats keep the fixed encoding. So `Write`, `RangeDescriptor` and other records that are also stored cannot gain optional fields.

## Test

No second release has these messages yet. `RollingUpgradeTest` therefore compiles one from the sources: nine records gain a field, and a new type precedes every
reply to a read. It restarts four nodes into that version, one at a time, under the workloads of the fault test, and checks the history.
