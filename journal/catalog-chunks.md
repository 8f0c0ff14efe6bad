# One copy of the definitions per node

## Problem

[Every range holds the catalog](definitions.md), and its last image holds an earlier version. A start therefore [needed the catalog's size per range](bugs/definitions-stop-every-start.md), on the heap and on disk.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Share only the decoded definitions | Each version keeps a tree of up to 20,000 entries, 800 KB, and each edit still copies it in every range |
| A base catalog per log file, and a difference per image | After a rewrite of most definitions, every difference is as large as the catalog |
| Buckets by the hash of the name | A small definition that is edited often shares its bucket with large ones, and the names lose their order |
| **Chunks of adjacent names, with boundaries that follow from the content** | Chosen |

A definition is a chunk by itself with a probability that is proportional to its size, drawn from its name; the definitions between two such ones form one chunk, of about 32 KB.
So equal content gives equal chunks, whether it was decoded or reached by edits, and interning shares them. An edit rebuilds three chunks.
Names that are chosen to avoid all boundaries give one large chunk. Its definitions are still shared on the heap, but each version in an image then takes its size in the log.

## The log

The log's thread takes the definitions out of a batch's images, since only it knows the batch's file. It writes each chunk and staged update once per file, and each image lists their indexes.
A file thus never needs an older one. Snapshots, backups and the digests of ranges keep their formats.

Release 0.4.0 cannot read these records, so they wait for feature version 2. That alone would leave a node that 0.4.0 cannot restart for lack of space unable to start with the new release too, and the version could never rise.
So before version 2, a batch is also shared if its copies would leave less than their size or 32 MiB free, or exceed the 2 GiB of a batch. The node logs that. A restart with enough space writes the old format again, and so restores the way back.

Not writing the images at a start was rejected: the rule that a start's first batch supersedes the log is what makes torn batches simple, and idle images are rewritten 20 minutes later anyway.

## What stays per range

Each range still logs a change as an entry, until its next checkpoint, and each snapshot carries the whole catalog.
