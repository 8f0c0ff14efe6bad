# Voting before the tags are loaded

## Problem

A killed node's replicas should vote again within 20 s of its start. They voted only when the node had read all its files, which was projected at 35 s for the 11 GB of an `analyst-local` node.
Meanwhile each of its ranges had no spare vote, and the leaders had to keep its entries.

## Options

| Option | Verdict |
|---|---|
| Only a faster load | One range of 2^21 analyst users takes 2.4 to 4.5 s of CPU. A quarter of that is the first touch of its memory, and the rest is flat: no method has 4%. Even half of it would fail on a cold disk or a larger node |
| Start with all tags cold | The slots still need every name, so it reads and verifies all files |
| A replica without a state machine | The descriptor, the producers and the staged operations are in the image, and much code on the loop reads them. Each such place would need a null check |
| **The state of the image, with a placeholder for its tags** | The load is one more owner of the state, like a bulk worker. Everything that touches tags already waits for such an owner |

The placeholder is an empty store, so reading it would give a wrong count. Two places prevent that: the apply lock grants no lease while it is `LOADING`, and the applier runs no entry and no exclusive task.

## What changes for faults

| Case | Handling |
|---|---|
| A file turns out to be damaged | The replica has voted and appended with an intact log, which is all that those promise. It is then discarded like one whose damage a query finds |
| The only voter, a damaged log, an earlier format, a committed recovery | They load first, as before, since the start decides by the damage |
| A recovery begins during the load | The node reports once it has loaded, so that no damaged replica becomes a source |
| An election | A loading replica does not campaign, and its node counts as degraded. If it has the newest log and the third replica is down, the range waits for the load, as it did before |
| Entries arrive for long | They count against the log's memory. At its limit the node drops appends, and still votes |

Reading the code for this showed an older race. A worker that met damage closed the store before the exclusive tasks that had waited for it, such as the start of a checkpoint. The close now queues behind them.

## Measurement

Three nodes with 633 million analyst pairs, 1.3 GB of files each, and the load generator shared 8 cores, at 100,000 pairs/s and 20 counts/s. One node was killed, and started again 5 s later. One run, with 0 wrong answers and no failed request after the kill:

| Seconds after the start | |
|---|---|
| 6.0 | The log is read and the files are open |
| 8.0 | All replicas are in sync |
| 28 | The tags are loaded, which is when the votes used to return |
| 65 | Ready. The warm-up has the lowest priority, and ran into its limit on these busy cores |

The load itself took 15 s of CPU in another start, or 24 ns per pair, so most of those 22 s was waiting for cores.

At full size, in one start of all nodes on an idle machine, the replicas were open after 1.6 s and loaded after 23 s. Without this change the target would have been missed narrowly.

## Tests

`DeferredLoadTest` commits writes with one loading and one loaded replica. Half of the simulator's runs give each load up to 1.5 s.
