# Backups of rows, and object storage

## The problem

A backup file was a sequence of update batches, so every pair carried its user's ID. Three million UUID users took 1,112 MB for 186 MB of stored data.

## Options

| Option | Verdict |
|---|---|
| Only compress the batches | The repeats of an ID lie too far apart, and a UUID keeps 16 bytes per pair. Not built |
| Copy segment files | They hold deleted users and lack the newest writes; see [backup.md](backup.md) |
| One dictionary per file, and tags as ranks | The restore needs a whole range's IDs on the heap. Not built |
| **Sections of tiles: their IDs, and then each tag's rows as they are stored** | The writer copies bytes and maps no pair. The reader holds 6 MiB of IDs. Dense IDs need no dictionary, so one format serves all |

Each block is a Zstandard frame, which also shortens runs and the tag names that sections repeat. The gains of the sections and of the compression were not measured apart.

## Times

`benchmarks/backup-times` with 3 million UUID users and 18 million pairs, three nodes on 8 vCPUs. Other work kept the machine at a load average of 25 to 65, and each figure is one run.

| Build and location | One replica | Backup | Import | Backup | Restore |
|---|---|---|---|---|---|
| 0.3.0, local files | 181 MB | 1,029 MB | 45 s | 29 s | 30 s |
| This design, SeaweedFS | 184 MB | 112 MB | 47 s | 11 s | 59 s |

The restore was the worst gap. A profile showed two causes. Each file was expanded once only to announce its dense regions, an estimate that is far too low for strings, so nothing was cut. All files then loaded into one range
until that split by size.

| Restore | Seconds | CPU seconds of the nodes |
|---|---|---|
| As before | 57.8; 59.0 and 43.7 in earlier runs | 316 |
| The coordinator announces the manifest's size, and the workers skip that pass | 53.3 | 301 |
| Also split at the bounds of the six files | 42.6 | 247 |

That is still slower than the one run of 0.3.0, and I did not find out whether the load of the machine, the format or another change since is the cause. In all these restores one node came to lead every range.

The wall times differ by no more than the runs of one version, so only the CPU time supports the change. Larger backups get enough ranges from the announcement, and further splits would stay for good.
What remains is that each pair still travels with its string, through three logs and three dictionary lookups: 14 µs of CPU per pair. The next step is a load step that carries a section, so that a range looks up each user once.

## Object storage

- The SDK's `url-connection-client` replaces its Netty and Apache clients. Its 31 jars take 10 MB. A node without an `s3://` location loads none of its classes, but the JVM opens the jars.
  `orthant count --help` took a median of 678 ms of CPU with them and 673 ms without, in 20 alternating runs.
- A backup owns its directory through a draft file, as before. The manifest is written with `If-None-Match`, since an object cannot be renamed.
- The SDK repeats a request whose response was lost. A repeated conditional write then fails against its own object, and a repeated completion of an upload finds no upload. Both compare the stored object instead of failing.
- An import downloads its objects first. It reads files twice and Parquet out of order anyway, and so all rules for directories hold unchanged. The logs of Delta, Hudi, Iceberg and Spark above an argument are mirrored for the same reason.
