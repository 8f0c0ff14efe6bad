# String IDs outside the store

## Problem

UUIDs and hashed e-mail addresses were refused. The store now maps any ID to a row, and an `IdSet` carries strings inside its
chunk blocks, so routing, splits, moves and the log needed no change. What remained is where text enters and leaves. The options
below were weighed by reasoning; only the chosen ones were built.

## The ID type

- **Per request**, from the JSON type: rejected, because `"7"` already means the integer 7.
- **A metadata key of its own**: needs two writes in order, or a node could see the founding first and read `007` as 7.
- **The value of the `founded` key** (chosen): one write, and no node serves before it has that key. The old value `true` means
  integers, so nothing migrates.

## Positions and pages

The position comes from SHA-256 instead of a faster hash, because `SAMPLE` hashes it and SQL warehouses must repeat that.

Collisions are cheap to find. A birthday search over 16-digit hexadecimal IDs took 2.1 billion hashes, 96 s on three threads:
`3deda7800c150149` and `475c1e75829c6875`. `StringIdsTest` uses that pair on real processes, so the server needs no switch for
another hash. `CollidingIdsTest` and `StringImportTest` inject hashes with many collisions.

`next_id` is a position, so a page cannot end inside one. Always extending the page would exceed `limit`; always shortening it
could leave it empty for ever. A page is shortened unless it holds one position only. It also ends at 16 MiB, since a million
IDs of 256 bytes would take about 1 GB on their way to JSON.

Jackson reads `"007"` into a `long[]` as 7, so the Java client's `listUsers` would have returned another user. It refuses strings.

## Files

The table reader told rows from titles by their leading number. With strings, the list `ann`, `bob`, `user` would have had two
titles and a header, and lost three users silently. So a line above a header that could be a row is an error. The reverse mistake
imports a header such as `email`, or `NULL`, as a user; those are errors too.

Quoting text exports as CSV would make them import in any format, but would change IDs for every other reader. Exports are
verbatim, and so is `format=ids`.

## Bundles

One ID table per bundle would need about 80 bytes of heap per UUID without a bound. A bundle instead has any number of tables of
65,536 IDs, and `BundleWriter` cuts a larger list.

## Known cost

The entry node expands a bundle to one string per pair: about 49 bytes for a UUID, against about 2 in the bundle. Backups
hold the same encoding. An ID table inside `UpdateBatch` would remove that cost from both. It was not built, apart from [a flag for a repeated user](load-costs.md#a-flag-for-a-repeated-user), because partitioning
and every other reader of a batch would have to resolve indexes. [load-costs.md](load-costs.md#string-ids) has the CPU times.

## Verification

`StringIdsTest`, `KafkaIngestTest.readsStringIdsInAClusterOfStrings`, Python's `test_string_ids` and the console's test pass
on real processes. `IdKindScenarioTest` checks in the simulator that a deleted string leaves the segment files, also with a hash of 14 bits.
No test searches the write-ahead log for it. The byte counts above follow from the encodings; [dense rows](dense-rows.md) has the measured costs.
