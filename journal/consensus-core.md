# An own consensus core, not a Raft library

## Problem

Every range is a Raft group, so a node runs from six groups (200 machines) to several hundred (a small cluster after many
splits). A count touches every range, and must not wait while any one leader is paused.

## Options

Measured before the project began, on throw-away prototypes: three JVMs of 2 cores, fsync on, 128-byte writes. The rates
are rough, and those of Ratis are lower bounds.

| Library | Threads at 1 / 50 / 500 groups | Commits/s at 1 / 50 / 500 groups | Slowest re-election at 500 groups |
|---|---|---|---|
| Ratis 3.3.1 | 59 / 605 / 3,355 | 6-9k / 1.7k / 1.2k | 6 s to over 20 s |
| SOFAJRaft 1.4.1 | 81 / 728 / 5,429 | 111k / 26k / 2.3k | over 20 s |
| MicroRaft 0.9 | 25 / 32 / 32 | 176-242k / 29-50k / 7-10k | 2 to 3 s |

All three lose most of their throughput to one fsync per group. The `local` profile needs about 100 requests/s times 64 or
more ranges, which is already near or above what they commit at 500 groups. None tells the leader which *commit index* a
follower has fsynced, and reads that do not wait for a leader need exactly that.

## Decision

An own core without I/O, threads or a clock: `RaftNode` with one class per role. The node drives all groups from one event
loop and persists them in one log.

What differs from the textbook, and why:

| Choice | Reason |
|---|---|
| A follower's response carries its fsynced commit index | The acknowledgement rule. It cost a second fsync round per write, until [one round](one-round-commit.md) replaced it |
| A follower reports its durable state, not the fate of one message | No message waits for the disk. A heartbeat is answered at once, so a slow disk does not look like a dead node |
| A truncation lowers the index of every write in flight | Checking the completed write's last term is not enough: an entry can be replaced and restored while two writes are pending |
| A removed voter is never sent its removal | With that entry it would neither campaign nor vote for the others, and one more failure would leave no leader |
| A leader never removes itself | It transfers leadership first, which removes every case of a leader outside its configuration |
| A transfer waits until the log is acknowledged | No write of the old term ends with an unknown outcome |
| A candidate retries after 300 to 700 ms, a follower waits 700 to 1,200 ms | One split vote must not push the stall of writes past 2 s |
| A broken connection to the leader cuts the timeout to 100 to 300 ms | A killed process is known to be gone. Pre-vote makes a false alarm harmless |
| Timeouts count ticks, not elapsed time | A node that was itself paused or starved does not blame its leader |
| A split is a configuration entry with unchanged members | One rule (the previous one must be acknowledged) orders splits and moves, and the generation at any index is a log lookup |
| A leader acknowledges only what it has applied | Its reads then need not wait for a committed bulk entry that a worker is still applying |

Idle groups are not suspended. Heartbeats of all groups share one frame per node pair, and suspended groups that fail to
wake are a known source of outages elsewhere.
