# Suppressed users

Reloading one day's file brought back 75,000 deleted users. The list that prevents this must reach every write path and every copy of a range.

## Where the list lives

Only the chosen option was built.

| Option | Verdict |
|---|---|
| A filter in the coordinator | It races with the suppression, and every node needs the whole list |
| A set of IDs in the range's image | Each checkpoint logs the image whole. Splits, digests and string IDs need code of their own |
| A mask in the row dictionary | The cheapest test, but a new field in the dictionary's format, its renumbering and the digest |
| **An internal tag** | Checkpoints, snapshots, splits, renumbering and digests already cover it. Only backups needed code |

Suppressing retires the user's row and assigns a new one, which only the list holds. Unsuppressing retires that one. So a row is suppressed for
its whole life, and the check sits where IDs become rows, which updates, imports, staged members and restores all pass.

Two cases were not obvious:

- A plain deletion retires a row, so it would have ended the suppression. It now skips suppressed rows.
- A replace is ordered at its start, and masks the users who are deleted meanwhile. The mask of a suppressed user would be filtered like any add. So
  the mask is written when the suppression ends, and only for users who were suppressed; masking all IDs of the request would lose the others.

A restore refuses a cluster that has only suppressed users, because discarding a failed restore would discard them too.

## Deletion as a Kafka record

The consumer could have ended a request at each deletion and called `/v1/users/delete`. Each request takes about 30 ms, so I estimated 1,700 records/s per
partition at 1% deletions. A deletion is an update without a tag instead. That would have bypassed the audit log, so an update request with a deletion is audited.
A `delete` with a tag is refused, because its author probably meant `remove`.

## Costs

`benchmarks/write-operations`, three nodes, 4 million users, at a load average of 24 to 55 on 32 cores. Medians of five runs and their ranges, in ms.

| Operation | Integer IDs | UUIDs |
|---|---|---|
| Delete 1 user | 11 (10-12) | 14 (9-16) |
| Delete and suppress 1 | 12 (11-15) | 10 (8-17) |
| Unsuppress 1 | 11 (10-15) | 10 (9-14) |
| Delete 500,000 | 495 (469-563) | 1,142 (1,077-1,388) |
| Delete and suppress 500,000 | 601 (534-683) | 1,682 (1,507-1,847) |
| Unsuppress 500,000 | 368 (347-496) | 1,210 (1,102-1,578) |
| Reload 4 million, none suppressed | 168 (163-187) | 3,460 (3,038-3,794) |
| Reload 4 million, 500,000 suppressed | 220 (203-231) | 4,347 (4,166-5,005) |
| An update request with 1 deletion | 11 (9-14) | 10 (8-12) |
| 20,000 updates, no deletion | 165 (158-241) | 155 (142-209) |
| 20,000 updates, 1% deletions | 164 (138-292) | 166 (144-320) |
| 20,000 updates, all deletions | 172 (141-266) | 166 (134-264) |

The rows of 20,000 updates are the requests that the Kafka consumer sends, without a broker. They include the client's JSON encoding, which hides small differences.
So I also timed `RangeStore.apply` alone, on scattered adds to 60,000 tags of 4 million users, in three alternating runs:

| Store | ns per pair |
|---|---|
| Before suppression and retention (88686f7) | 511, 472, 494 |
| After (b4cdef1, which has other storage changes too) | 544, 429, 496 |
| After, with 1% of the users deleted | 774, 743, 797 |
| After, with 1% of the users suppressed | 755, 651, 728 |

The list costs no more than the deletion that precedes it. I did not profile why a deletion makes later adds half again as slow until the next renumbering.
