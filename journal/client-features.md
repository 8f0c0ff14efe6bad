# Time of each feature through the clients

## Problem

A client can waste what the cluster gains, so every feature was timed once from outside to find the worst gap.

Three local nodes on a 32-core AMD EPYC, whose load average was 55 to 146 from other work: read the figures as upper
bounds. The data has 2^24 users and 2,000 tags of density min(0.5, 2/rank), plus the CSV rows and public data sets below.
Java figures are medians of 3 to 501 calls, command-line queries are means of 5, and the rest ran once. The command-line
figures predate the exit fix in [command-start-up.md](command-start-up.md), which took 0.2 to 0.3 s off a count.

| Feature | Java | Command line | Python |
|---|---|---|---|
| Count of three dense tags (command line: one) | 3.7 ms | 0.80 s | 4.1 ms |
| 100 counts in one request | 14.5 ms | | |
| Overlap of 10 tags | 6.6 ms | | |
| Top 20 of about 3,000 tags | 31 ms | 0.92 s | |
| List all tags | 37 ms | 1.12 s | |
| A page of 1,000 IDs; of 1 million | 5.5 ms; 98 ms | | |
| Export 16,754 IDs | 24 ms | 1.09 s | |
| Export 8.4 million IDs as text | 176 ms | 1.35 s, to a file | 404 ms, to a file |
| The same, streamed through one node | 247 ms | | |
| The same, as Roaring | 30 ms | | |
| The same, as Python integers | | | 1.16 s |
| Save 8.4 million users | 7.9 ms | 0.76 s | |
| Write one pair | 3.4 ms | 0.84 s | |
| Producer, 5 million scattered pairs | 2.2 s, 358 ns of client CPU per pair | | |
| Add 1 million sequential IDs | | | 341 ms |
| Import 2,000 Roaring files, 238 million pairs | | 5.4 s | |
| Import 10 million CSV rows | | 2.8 s | |
| Import the public data sets, 12 million pairs in 773 entries | | 4.2 s | |
| Start a new cluster; restart it with this data; stop it | | 4.3 s; 9.4 s; 1.6 s | |

## Findings

- The command line's fixed cost dominated every small operation, so that was the gap to fix.
- A parallel export fetches bitmaps and formats the text in the client. It moves about 2 MB instead of 70 MB here, and
  was faster than streaming text through a node even on loopback.
- The producer reached 2.3 million pairs/s here, and 5.2 million against a stub, so this cluster was the limit.
- A review found two ways in which the first `orthant import` gave wrong data with exit status 0. Files loaded in
  parallel, so a later file's `remove` could overtake an earlier file's `add`; a note in the manual was no fix, and files
  now load in order if any has an `op` column. And the JDK's gzip reader ends silently at a damaged header of a later
  member; the command now uses the server's stricter reader.
