# An import from S3 loaded a dead job's parts, superseded files, or other objects

**Found by:** An independent tester (a model), area `services`. The copies that a signal left behind were a known issue.

| Symptom | Cause | Fix |
|---|---|---|
| 7 of a job's 10 parts replaced a tag | In S3, `_temporary` holds only markers, and only files were checked | Any form of it is refused: in a directory, an archive or a pattern, and beside a part or a partition. The search ends above the partitions, so that an unrelated `/tmp/_temporary` refuses nothing |
| A partition of a Delta table loaded, with its deleted rows | A denied listing counted as an empty one | The command then requests the log's fixed names. If that is denied too, it warns |
| `s3://b/buyers.csv` loaded the objects below `buyers.csv/` | The object was only looked for after an empty listing | Both together are refused, also inside a directory. An empty object is a marker |
| SIGTERM left user data in the temporary directory | Only `close` deleted it | A shutdown hook. The downloads create files under its lock, since they keep running |

**Not fixed.** Credentials that can neither list nor read a table's log leave no evidence of it, and refusing them would refuse every import with least privilege. A committer that leaves no
`_temporary`, as that of EMRFS, is not detected either: many finished exports lack `_SUCCESS` too.

**Cost.** Up to four more requests per directory above an argument that is a part or a partition. Listings above the arguments are now requested once instead of once per argument.

**Test.** `ObjectDownloadsTest`, `SourceListTest.refusesThePartsOfAJobWhoseTemporaryDirectoryIsEmpty`.
