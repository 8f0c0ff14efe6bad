# A node that lagged during an import filled disks

## How it showed

A repeated load on [12 machines](../twelve-machines.md) filled the disks of a slow machine's two peers, with 10 GB beyond their segment files and logs. No listing of their open files exists,
so its cause there stays an inference.

To reproduce it, I loaded 12 million users into three nodes with 1 GiB heaps, and repeated the load while one node ran for 70 ms of every 700. Each row is one run on a busy machine. Sizes are MB.

| Build | After the first load | A leader's deleted, open files, at most | The slow node's directory, at most | Its log |
|---|---|---|---|---|
| Before 087c0f5d, in the first repetition of 260 s | 1,100 to 1,300 | 534 | 3,269 | 1,227 in 17 files, during the second repetition |
| With 087c0f5d, which releases the files of earlier snapshots; 125 s | 1,100 to 1,300 | 599 | 2,440 | 758 in 11 files |

So that commit did not remove the leaders' growth, and the slow node has a cause of its own.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A leader spills the entries that follow a snapshot to deleted, open files. Each range may spill twice its size plus the heap, and only a low disk limited their sum. Then the node already refuses bulk writes, and its checkpoints lack space | All spills together take at most half of the spare space | `RebuildUnderLoadTest`: 15 of 20 spare MiB before, at most 12 now |
| The range that pins the oldest log file got a checkpoint only while a slot stayed free. On a node that lags, the checkpoints that release memory take every slot for as long as the import lasts | From eight log files on, that range goes first | `LogReleaseTest`: all of 25 files were kept before, at most 10 now |

My first two attempts at the second test passed without the fix. It needs many ranges, so that one checkpoint releases too little, and a follower that is slower than its leader.

## What remains

A repeated import writes every tag to a delta file before the compaction, and a split's halves share their parent's files until then. So the slow node's segment files took up to twice their usual size.
