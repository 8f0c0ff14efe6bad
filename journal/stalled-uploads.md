# Stalled uploads

## Problem

An import took its permit, one per 128 MiB of heap, when its headers arrived, and kept it while it waited for the sender. A JSON body
reserved its declared `Content-Length` from the HTTP memory budget, an eighth of the heap, and every upload reserved 1 MiB of it.

Three nodes with heaps of 512 MiB on a shared machine, three alternating runs each:

| Case | Before (6d808bd) | After |
|---|---|---|
| An import of 100,000 IDs beside four imports that sent two bytes | 429 after its whole timeout | 200 in 161, 84 and 80 ms |
| An update of 5,000 IDs beside one update that declared 64 MiB and sent two bytes | 429 | 200 in 31, 10 and 9 ms |
| `bench load` of 2^22 users, with no stalled upload | 11.3, 13.8 and 11.0 s | 19.9, 14.0 and 9.5 s |

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A minimum transfer rate | Ends legitimate uploads, such as a pipe from a slow warehouse query |
| Release the permit while a read blocks | The reader's buffers stay on the heap, so the permits would bound nothing |
| Take the permit after the first block | Fixes a stall after two bytes, but not one after 200 KB |
| Receive every body into a file | Every import pays for the disk, and upload and import no longer overlap |
| Half of the permits may wait for senders; further bodies go to files | No disk without contention, and a complete body never waits for another sender |

A body in a file switches to streaming as soon as a permit is free. Its blocks are verified by CRC32C on the way back. A JSON buffer
doubles as bytes arrive. The pipe of an upload shrank from 1 MiB to 256 KiB, and the limit on uploads bounds it instead of the budget.

One client may have seven eighths of the uploads that the others leave.

## Limits

- A body above 1 GiB, or one above 64 KiB on a disk with less than 2 GiB free, still needs a streaming permit, which stalled uploads can
  hold for the idle timeout of 5 minutes. Below 256 MiB of heap there is only one permit.
- A JSON body that stalls near its end holds its buffer for the body timeout of 30 s.
- The load times above vary too much to show what this costs imports. That needs a quiet machine.
- Three tests of `ImportTest` failed with and without this change, so they say nothing about it:
  `replaceSplitsARangeWhoseNewMembersExceedOneEntry` (on 83f81eb), `largerInvalidImportSaysHowFarItGot` and `isolatedIdsDoNotExhaustTheHeap`
  (on ae95eda). Nodes with heaps of 256 MiB stop during them. With this change, the second once counted 168 million users instead of
  at least 250 million; the cause was not examined.
