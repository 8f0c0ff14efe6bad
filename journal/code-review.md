# Code and design review

A model that had written none of the code read the consensus core, the server, the bitmap module, both clients, the console's
requests and the Kafka ingest, and then every warning and option. The simulator already covered the protocols, so the
findings lie where it does not look: inputs, memory, and the paths around a restore. No error was found in Raft, the read
rules, the tiling, the Roaring reader and writer, or the ordering of fsyncs. That is a result of reading, not a proof; the
libraries' behavior was judged from the model's knowledge of them, except where a row says *reproduced*.

*Reproduced* means that the fault was observed on a real node before the fix. The others were found by reading.

## Wrong answers and lost data

| Finding | Fix | Test |
|---|---|---|
| `orthant import` ended silently at a damaged header of a later gzip member: 2 of 4 IDs, exit status 0. The server had already fixed this for itself. *Reproduced* | Both use one class. Writing its test showed that the server's check passed a damaged member of equal size, so it compares the CRC too | `ImportReadersTest`, `DataCommandsTest` |
| `orthant import day1.csv day2.csv` loaded the files in parallel, and a remove was lost: 500,000 users for 499,999. The docs advised `--parallelism 1`. *Reproduced* | Files apply in order if any may remove | `DataCommandsTest` |
| A replace from a gzip of nothing emptied the tag; the guard counted compressed bytes. *Reproduced* | The guard reads the content, and refuses blank text too | `ImportTest` |
| The clients and the console sent save, drop and delete without a producer. A delayed delete could undo a later add, and a repeated `save a = NOT a` applied twice | They send one, and fail over like updates | `OrthantClientTest`, `console.test.js` |
| An import went on after its client had left, and the command line repeats failed imports. The old attempt could undo later writes | A node stops at the disconnect, and an import takes a producer whose later attempt fences the earlier | `ImportTest` |
| During a restore, and for good after an interrupted one, the cluster answered partial counts. The docs asked to keep analysts away | Data requests get 503 until the restore has passed its comparison | `BackupTest` |
| A Kafka group that was pointed at a restored cluster skipped all records between the backup and its offsets | Commits name the cluster, and a mismatch is an error | `KafkaIngestTest` |
| `init` founded a second cluster if all seeds were down. The docs warned of it | Every seed must answer | `MembershipTest` |
| `--accept-data-loss` acted for the life of the process, and at every start if it stayed in a unit file. It had no test | It takes today's date and acts for 15 minutes | `ReplicaHostTest` |

The restore's refusal is 503, not the more natural 409: the Kafka ingest reads 409 as "already applied" and would commit.

Fencing an import costs up to 16 producers per concurrent upload and range. Stable producer IDs would cost nothing, but two commands
at once would then discard each other's batches as duplicates.

## Unbounded memory

An entry that exhausts the heap does so on every replica, and again at each replay. So these were ways to lose a range.

| Finding | Fix | Test |
|---|---|---|
| A pattern opened one cursor per tag and occurrence. With 60,000 tags and a 512 MiB heap, saving `ANY(t*) AND ANY(t*) ...` (40 times) ended the node, and ended it again at its restart. *Reproduced* | An evaluation has a limited number of cursors, and streams wider patterns | `WidePatternTest` |
| A save counted as 0 bytes, although it adds a whole audience to the delta | It is admitted like a bulk write, one at a time per range | `ReplicaHostTest` |
| Producer tables had a limit per range only: 100,000 entries of about 160 bytes, times 400 ranges. An idle range never expired its entries | A limit per node, and an entry that advances the range's clock | `ReplicaHostTest` |
| From a heap of about 12 GiB, the unsaved entries could exceed the 2 GiB of the log batch in which a start rewrites them | The budget ends at that of a 4 GiB heap | `ReplicaHostTest`, for the budget only |
| The last evaluation task of each range kept its replica reachable, so the files of a moved range stayed on disk | Finished tasks are dropped | `MoveScenarioTest` |

## Leaks

| Finding | Fix | Test |
|---|---|---|
| The `count` role could use any multiple of 65,536 as a bound. A hashed ID is alone in such an interval, so its tags were readable | Only range bounds | `SecurityTest` |
| The audit log cut values at 4,096 characters, so leading spaces hid what was exported | It keeps whole values | `SecurityTest` |
| Data files and the audit log followed the umask, so they were world-readable in a directory that the operator had created | `PrivateFiles` creates them | `DirectoryDiskTest`, `AuditLogTest` |

## Design

| Finding | Change |
|---|---|
| Private directories, directory fsync, CRC-32C, SHA-256 and the choice of epoll were each written two to four times | `PrivateFiles`, `Checksums`, `Sockets` |
| `PortableRoaring`, parts of `IdSet` and about ten accessors had no caller outside tests. Three export tests used that class, not the library, as their oracle | Deleted; the tests use the library |
| About 15 system properties were left from tuning. One changed the container threshold, on which the replicas' digests depend | Constants |
| Nothing kept a stored format from changing | `DataDirectoryTest` opens an archived directory, and `FormatVersionTest` pins the record layouts |

Left as they are:

- Reads, writes and the controller each detect failed nodes, at about 10 ms, 100 ms and 3 s. They share little but the idea,
  and each was tuned by measurement.
- The Java client repeats the tag name rules and a decimal formatter, since it runs on Java 17 without the `bitmap` module.
- `ReplicaHost` has over 400 lines: it both starts the replicas and creates and deletes them.

The [tag cache](tag-cache.md), the [pacing of frames](pacing.md) and that of [exports](bulk-pacing.md) came after the review.
Each was read once, with no finding.

## Checks that the simulator relaxed

The [simulator](simulator.md) was changed five times so that a seed no longer fails. Each change was compared with
[the guarantees](../docs/guarantees.md), by reading; the seeds were not replayed.

| Change | Verdict |
|---|---|
| A parent may overlap its right half until it replays the split | A false alarm. The exemption also covers recovering replicas, but the reference model still checks each answer |
| A producer sends no write without a producer ID after an unknown outcome | A false alarm: no order is promised. It narrows the workload and accepts no more answers |
| Splits and moves pause while the run waits for recovery | A false alarm. The check is unchanged |
| The isolation check skips a range that has a learner | The limit is real and documented. The exemption is wider than needed: it covers the whole move, and also a range that serves without a majority |
| `SeedRun.WITNESS_DELAY` | **Not a false alarm.** Replicas diverged, and acknowledged writes can be lost. The delay removes the case from the runs, so the passing seeds say nothing about it |

## Second review

Another model that had written none of the code read the changes from 72e5d4c to 2ba0e77 in the consensus core, the replicas, the
store, the write path, breakdowns and imports. It did not read those in hedging, pacing and placement. Each finding in the first
table has a test that failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| A backup copied a flipped bit of a segment file under a valid SHA-256, so the damage outlived the replica's repair | It verifies the files after reading them, as a checkpoint does | `BackupFormatTest` |
| In `user_id,tag,action`, the third column was ignored and each `remove` added its user | Without an `op` column, that value in any ignored column is an error. Other words, such as `delete`, are still ignored | `ImportReadersTest` |
| The sample for the header could end inside the name `op`, with the same effect | The header must end inside the sample | `ImportReadersTest` |
| Kafka commits had no leader epoch, by which a restarted consumer detects that an unclean election has replaced records before its offset | They carry it | `KafkaIngestTest`, for the commit only; its one broker cannot truncate a log |
| Commits stopped before a transaction's marker. Once that expired, the consumer reported lost updates and demanded a new group | It commits the consumer's next position | `KafkaIngestTest` |

No error was found in the [one-round commit](one-round-commit.md), the shared deltas of a split, delayed applying, the evidence of
rollbacks, the copying of records or the pruning of breakdowns. Seeds 7,100,000 to 7,102,999 of the simulator passed at 6c89205.

### Tests that had changed

| Change | Verdict |
|---|---|
| The split scenario cut the power after 400 ms instead of 100 | Weaker: it skipped the new state in which the commit index is not stored. It now runs both, and checks the attested index |
| `RaftNodeTest` checked a follower's commit index instead of the leader's when only one disk works | Weaker. It checks both |
| The random histories continued only one half of a split | A gap since the halves share deltas. They now alternate; 700 histories passed |
| The move scenario removes the conditional commit index from messages | As strict: it still asserts that the new leader lags |
| The delegate test fails n3 instead of n7 | As strict: n3 is now the first root |

### Sources

| Source | Compared with | Result |
|---|---|---|
| RoaringFormatSpec, `README.md` at 04cd323 | `RoaringReader`, `RoaringEncoder` | They agree |
| kafka-clients 4.4.0: `KafkaConsumer`, `ConsumerRecords`, `ConsumerUtils`, `LogTruncationException` | Commits | The two findings above |
| FastCSV 4.1.0: `RelaxedCsvParser` | Line counts in quoted fields, and a quote that is open at the end of a block | They agree |
| JDK 25: `FileChannel.map`, `UnixFileAttributes`, `MethodHandles.filterArguments` | Mappings, file identity, the codec's field order | They agree; the guarantees lacked the case without birth times |
| Linux `fsync(2)` | `DirectoryDisk`, `PrivateFiles` | `fdatasync` covers the size, and each new name is synced through its directory |
| Netty: `ByteToMessageDecoder` at 019cdca, which is not the release in use | `Connection`, `Frames` | They agree. The tests of node certificates pass with BoringSSL |

Three nodes of 72e5d4c loaded tags with 1,100 and 1,270 members per chunk, which that commit stores as arrays and later ones as
bitsets. After a restart on 6c89205, five counts were unchanged, also after another split. Of 64 variants of a CSV file and an ID
list, none was misread.

## Recognizing a repeated import

The Java client recognized a repetition by its first 64 KiB, and the Python client by its path. Another import with the same
start or path took the failed one's producer and returned it to the pool, so the real repetition could fence nothing. No batch was
dropped as a duplicate, since each call has a new sequence.

| Option | Outcome |
|---|---|
| Hash the whole body | A stream would have to be spooled first, and a file with one corrected row would fence nothing. Not built |
| One producer per tag | Serializes all CSV imports and bundles, which have no tag. Not built |
| Run imports with the same start one at a time, and keep their producer after a failure | Chosen. Confusing two imports now costs only parallelism. A failure reserves a producer until 1,024 later ones displace it |

## Third review

A model that had written none of the code read the product's changes from 339e1f0 (0.1.0) to cc7dc83, except those of the benchmarks.

| Finding | Fix |
|---|---|
| Without an intact `log-end`, a damaged last batch passed for a torn one. Commit fc49ffe had replaced the test cases without that file, so its tests were weaker | The replicas [recover](shared-log.md#damage-to-the-last-batch). The cases are back, except that a range's only replica now continues |
| The simulator still gave an erased log a reachable witness after a power loss, which the fsynced marker makes needless, and never damaged the marker | The exemption is gone, and a quarter of the damaged logs have a damaged marker |
| The promise check had no fault that needs the marker | A [staged race](promise-check.md#does-the-checker-find-bugs) |

No error was found in the parent replica beside its right half, the fencing of imports, placement or the fan-out, and no message between
nodes has changed. `DirectoryDisk` and `PrivateFiles` agree with `fsync(2)` and with the JDK 25 sources of `FileChannelImpl.force` and
`map` and of `UnixFileSystem.move`, whose `ATOMIC_MOVE` is one `rename`. The JDK's native code was not read.

## Fourth review

A model that had written none of the code read the product at 5ccc67b, for the changes since 9f7d320: native memory, storage, dictionaries, segment
files, the evaluator, replicas, the staged commit, retention, tokens, backups, both coordinators, the placement policies and the Kafka consumer. It then read the scheduler's and the codec's main classes, the Parquet and directory readers, and the product changes through 218c51d. It did not
read the controller's other classes, or most of Raft and of the console.

*Failed before* means that the test was run on the old code.

| Finding | Fix | Test |
|---|---|---|
| `Regions` took pages to be 4 KiB. `madvise` rounds its length up to the real size, so on an ARM kernel with 16 or 64 KiB pages, releasing a free block could zero the start of the next live one | It asks `getpagesize` | `NativeHeapTest` compares with `getconf`. No such kernel was available, so the fault is from reading |
| The memory budget read `memory.stat` at the root of the cgroup mount. For a systemd service with `MemoryMax`, that is the whole machine: 64 MiB instead of 5 GiB in the test. The class had no test | It reads the cgroup that has the limit | `ResidentBudgetTest`, on imitated files; failed before |
| The mask of a replace gives a row to each user who is deleted meanwhile. If that user was unknown, or a renumbering ran before the replace ended, nothing made a later renumbering due, and the ID stayed in the files | Discarding a staged copy with users who are not known counts as a deletion | `TagStagerTest`; failed before |
| The hash of `SAMPLE` is documented, and a bucket is a millionth. So a `count` token could select one user and read that user's tags, which the first review had closed for ID bounds | Without `export`, whole percentages and one salt per request | `SecurityTest` |
| Java's `Producer` grouped by NFC, but the server also folds no-break spaces. An add and a remove of two such spellings could swap | It folds them too | `ProducerTest`; failed before |
| After a crash and a stop of over a day, the Kafka consumer's last request applied again, and could restore a deleted user | Ranges keep producer IDs that end in `/long-lived` for 30 days | `ProducerTableTest`; failed before |
| With saves back to back, every export plan was outdated | The third attempt is one stream | `OrthantClientTest`, `test_cluster.py`. On three processes with 21 ranges, `export --output` gave a whole audience in 8 runs of 8; the earlier record is 0 of 8 |
| The console checked for a tag, and then saved over whatever had appeared since | `if_absent`, checked under the lock after the staging, because updates take no lock | `ApiContractTest`, `console.test.js` |
| The release archive had the harnesses in its benchmark jar, and no changelog | `bin/release` | `InstallationTest` |

| Rejected option | Reason |
|---|---|
| A longer retention for the existing prefix `kafka/` | At an upgrade, one replica's image could have expired a producer that another's replay keeps, so they could diverge |
| Refusing to start the consumer after a day | It reports the risk, but leaves the operator no safe way on |
| Requiring `export` for every sample | Analysts could not size a holdout group. It would also stop the statistical attack over many salts, which remains |

The review read `PinTable` and `Round`, and missed that the pins of hedged evaluations were never released. The soak test found that.

### Loosened tests

| Change | Verdict | Now |
|---|---|---|
| Leaders of a hot tail, from 4 to 3 | Four ranges on three groups can have only three leaders, but nothing checked the load any more | Each group has its own leader, and no node has more than its share of replicas, rounded up |
| Imbalance of a first load, from 1.15 to 1.4 | The measure changed from led to stored bytes, and one node in two groups hid all others | `LeadershipPolicyTest` holds the leaders of 198 and 200 nodes, and the stored bytes of 198, to 1.15. The mean is that of the leaders, since two thirds of the nodes lead nothing |
| Four tests of leader balance removed | Two tested what groups abandon on purpose or had a replacement. The other two covered rules that still exist: overlapping groups get different leaders, and a node leads only once it accepts leadership and is in sync | Both rules are in `LeadershipPolicyTest`. Leaderships no longer move gradually, or return to a restarted node |
| `NodeScoresTest`, from 30 to 60 rounds | A regression: a slow node was avoided after 0.6 s instead of 0.3 s | 30 rounds again, with a window of 150 ms instead of 300 |
| Groups on 10 to 23 nodes, three times as many | Intended | Unchanged |
| Copies by a new controller on 10 to 23 nodes, from 0 to 3 | A small regression: groups are not stored, so an election can move one range | Unchanged |

### Left

- The simulator caught 43 of the 44 planted bugs on c33f9c7. The run of `no-memory-evidence` proves nothing: it first failed at seed 2732, with
  an unready node, as that seed does on 218c51d without a patch.
- Regrouping copies more than balance needs. In `ModelCluster` with 720 replicas, a 24th node causes 307 copies, although its share is 30. A death
  causes 168 to 200 among 9 nodes, which hold 80 each, and 163 to 212 among 10.
- An export to a pipe or a callback still fails if a tag is saved after its first part: 4 runs of 8 with saves back to back.
- `Evaluator.getForCurrentThread` returns one shared instance, and `DeltaBudget` and `getDeltaBytes` are named after a structure that is gone.
- An interrupt of a thread that reads a segment file would close it for all readers, and count as damage. Nothing interrupts those threads.
- The names of the last 4,096 saved or dropped tags stay in a range's image after their members are purged.

## Known limits at the first review

- **A node that is restored from a block snapshot can lose acknowledged writes** if no node that heard from it since is reachable.
  Only a note in the guarantees covers this. A fix would wait for those peers at each start, and so cost availability.
- **A segment file that changes under a running node gives wrong counts until the scrub reaches it.** A checksum per read needs a
  new file format and a second pass over every byte of a count. Watching modification times would find only another program's
  writes, not a disk's errors. Neither was built or measured.
- A node that was unreachable at the start of a restore serves for up to two seconds after its return.
- If the first three hosts of `deploy/cluster` all lose their disks, its `start` can begin to found a second cluster on them.
  That cluster never becomes ready while other hosts are listed, but their data directories must then be emptied again.
- On a file system without birth times the JDK reports the modification time instead, so each restart looks like a copy.
  That costs availability, not data.
