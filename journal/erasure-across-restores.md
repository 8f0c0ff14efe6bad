# Erasures survive a restore

## The problem

A trial erased a user, restored the previous night's backup, and had the user again. Nothing listed whom to erase a second time. A Kafka replay made it worse: it also
added users who had arrived and been erased after the backup.

## How an erasure reaches the backup location

Only the last option was built.

| Option | Verdict |
|---|---|
| The entry node writes the record before it acknowledges | No window of loss, but the location joins the write path: its outage stops erasures and every Kafka partition that has a deletion |
| The entry node spools it on its disk | One lost disk loses records, and the node does not know the ranges' offsets |
| Compare the backup's users with the live ones | Needs the old cluster. Misses a user who was erased and added again |
| An internal tag, like the suppression list | Keeps the string ID in the row dictionary, and has no place for offsets |
| **A pending list in each range's state, which the leader ships** | As durable as the erasure itself. The window is the time to the next write, about a second |

Every checkpoint logs that list, so it needs a limit. Refusing erasures at the limit would put the location on the write path again, and dropping them would turn every mass deletion into a
loss. So an erasure waits while the list is full, and only a failed write turns the list into a gap, which a restore refuses.

A range records nothing before its first backup. Afterwards it walks each batch once more to find deletions; that cost was not measured by itself.

## Which erasures are later

Applying all erasures would take the new data of a user who was erased and came back before the backup. Clocks cannot order an erasure and a pinned version, so each range counts its erasures, and a backup file has
the count of its version. Restored and recovered clusters count anew, and only their records are compared by wall clock. A cluster that starts from old disks under its old ID repeats
numbers; that is documented, not detected.

The first design applied every record in a location to every backup there. Two clusters with integer IDs that share a directory would then have deleted each other's users. Hence the ID of the data set, which a restore
inherits. A test copy inherits it too unless it asks for a new one, because the safe default is that an erasure holds.

## The record is personal data

A deletion stores a string ID's position and 8 more bytes of its SHA-256. The position alone would erase a second user with a chance of 4 in 100,000 for a million erasures among 400 million users.
The worker that reads a backup has every ID, so it can match digests, and erased users never reach the new disks. A suppression must name its user, as the backup's list does.

Pruning first moves a marker, and then deletes. So a backup that was archived elsewhere and returns is refused, as is one that was copied without the records.

## The replay

Each erasure has the range's offsets from just before its log entry. A range sees a batch's first and last offset, not that of each record.

| Option | Verdict |
|---|---|
| One offset per erased user in the stream table | Exact, but users times partitions entries |
| Omit the user from every batch that starts below the fence | Loses the records after the erasure in one batch, which on a quiet partition spans hours |
| Send each record's offset | A cost for every batch, for a rare case |
| **Omit below the fence; in the one batch that spans it, raise that user's offset and apply nothing** | Exact, and the consumer is unchanged, since it already omits the users of an interval that is ahead |

The end of a suppression needs a fence too: the original cluster had skipped the records before it, and a replay would apply them. Above 524,288 offsets per backup file, consecutive erasures share a fence, which errs toward erasing.

## Checks

`ErasureRun` requires that a restore and a replay equal the original cluster pair for pair. 100 seeds passed. Each of these changes made it fail:

| Planted bug | First failing seed |
|---|---|
| A restore sets no fence | 1 |
| The batch that spans a fence omits the user | 1 |
| A backup during the replay lacks the fences | 1 |
| The leader confirms a failed write | 1 |
| A restore also applies the erasures that its backup includes | 4 |

The first commit failed every other simulator run at once: `ErasureLog` had no `equals`, and replicas are compared by their attributes. Three tests of `RestoreFenceTest` failed for a good reason. They emptied a cluster by deleting its
users, and the restore honored that; `--skip-erasures` exists for this.
