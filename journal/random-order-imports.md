# Importing dense IDs in random order

## Problem

The benchmark loads bundles, which fill one chunk after another. A warehouse table has its rows in any order. With 20 million CSV pairs of
12.6 million users and 1,000 tags, the resident copy was three to five times slower than the release.

## Steps

Three imports of that file into a new cluster of three nodes. One run each, on a shared machine with a load average of 25 to 36.

| Version | Seconds | CPU seconds of one node |
|---|---|---|
| 9f7d320 | 10.0, 7.5, 3.4 | not measured |
| 7a797c6 | 48.6, 23.1, 13.9 | 199 |
| Many rows enter a list in one pass; it was encoded again for every update of over 32 rows (0e93f6f). Also a guess from all tags of a batch (a2cfb93) | 22.0, 15.0, 6.7 | 139 |
| A guess from the appended IDs instead, no renumbering during a load, and hash bits in the table of appended IDs (f7bc445) | 12.8, 8.1, 4.3 | 80 |

The guess per batch never fired: a batch of 1 MB has 230 IDs per chunk here, and would have 11 with 400 million users. So all users went through
the hash table, whose probes took 41% of the profile. The appended IDs are distinct and accumulate, so a sample of them shows filling chunks
at any scale. Without the pause in renumbering, a split would list those chunks again while they are under a quarter full.

The three changes of the last row were not measured separately. The largest cost left is the binary search of each row in its list.
