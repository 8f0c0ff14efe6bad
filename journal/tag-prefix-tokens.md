# Tokens for a tag prefix

Anyone who could save an audience could overwrite or drop a source tag.

The node that receives a write checks it, since only it knows the token. It checks the parsed batch instead of the input, so one check covers JSON, CSV, tables and bundles,
on names that are already normalized. An import checks each batch before it holds it back, so a refused import of up to 64 MiB changes nothing. A replace also checks
its targets, because an empty input has no batch and would still empty them.

Checking tags was not enough. A token could send another writer's `producer_id` with a high sequence, and the Kafka consumer would then take its conflicts for replays and skip
records. So each prefix has its own producer IDs. They depend on the prefix and not on the token, so that retries stay safe when a token is replaced.

A prefix beside the role `admin` is refused, since that token could create one without a prefix.

`benchmarks/write-operations` on a busy machine shows no cost above the noise. Medians of five runs, in ms, from two runs with integer IDs and one with UUIDs:

| Request | Without a prefix | With a prefix |
|---|---|---|
| 1 update | 5.5, 13.0, 7.9 | 4.9, 8.8, 8.4 |
| 20,000 updates | 148, 165, 155 | 130, 198, 182 |
