# Storage format

## Problem

A range has 60,000 tags and about a million containers, and a node with a 512 MiB heap must serve 10 GB of them. A count
reads some 13 tags of every range, so finding a tag is paid for per range and query.

## Decision

One immutable, mapped file per layer, tag-major, with the hash table, the name order and each tag's chunk directory inside
it (docs/storage.md). An open file is one heap object. A record starts with its name and directory, so a lookup costs two
dependent cache misses and a rare tag's data follows in the same cache lines.

Method for this file, delta.md and evaluator.md, unless stated: the reference data with 2^24 users in ranges of 2^20, 288
queries, times scaled to 2^26 users. The variants ran in one JVM, in separate class loaders, interleaved on one thread; each
figure is the mean of the queries' median times. The machine was shared and overloaded (load average 20 to 100 on 32 virtual
cores), so compare only within a table. Separate processes differed by 20% with the same settings, which hid most effects
until the variants were interleaved.

## The array threshold

With a pending delta:

| Largest array | Bytes per pair | Zipf, ms | Uniform | Densest |
|---|---|---|---|---|
| 640 | 2.18 | 12.1 | 2.72 | 15.8 |
| **1,280** | 1.72 | 12.4 | 2.70 | 16.2 |
| 2,048 | 1.58 | 13.3 | 2.73 | 16.2 |
| 4,096 (Roaring's) | 1.53 | 15.5 | 3.01 | 24.7 |

Going below 1,280 gains 2% for 27% more bytes and breaks the target of 2.1 bytes per pair. The threshold was the property
`tune.array` from 41eaa74 until eeb505e. The digest hashes encoded containers, so all replicas must agree on it.
Once bitsets had become cheaper to unite, 1,024 gained 3% for 6% more bytes, and replaced it (evaluator.md).

## Range size

| IDs per range | Bytes per pair | Zipf, ms | Uniform | Densest |
|---|---|---|---|---|
| 2^20 | 1.72 | 12.4 | 2.70 | 16.2 |
| 2^18 | 1.85 | 18.4 | 4.63 | 23.9 |

Small ranges repeat the names and lookups, and cut the sequential reads to 32 KiB. In this run they also kept more of their
edits on the heap, since the checkpoint limit was per range.

## Smaller decisions

- **Writes of 2 MiB.** With 256 KiB writes Linux mapped none of a 2 GiB test file with huge pages; with aligned 2 MiB writes,
  all of it. The gain in time was within the noise.
- **One checksum per file.** A checkpoint verifies the files that it read after reading them and before it writes its own
  checksum. Checksums per record would spare a small checkpoint that pass, but not cover a damaged hash table.
- **No flat list for rare tags.** A directory without keys costs 4 bytes per chunk, and the reference data meets its size
  target without a fifth encoding. Data with about one user per chunk pays for that: 10 to 14 bytes per pair.
- **Runs only when few and long.** The limits of 48 runs and a mean length of 16 come from estimated costs, not from a sweep.
- **Raw addresses.** All reads go through one constant `MemorySegment` that spans the address space. Offsets are checked once
  per record and entry. A test flips every byte of an open file and expects an exception from each checkpoint.
